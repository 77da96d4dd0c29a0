"""Models of home equipment, and adapters to the real thing."""
