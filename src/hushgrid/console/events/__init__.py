"""Peak events at the console: the routes, how each event went, and the OpenADR 3 client that calls them."""
