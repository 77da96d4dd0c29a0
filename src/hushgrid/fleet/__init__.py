"""Who is enrolled, their keys, and the graph that joins them."""
