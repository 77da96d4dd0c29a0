"""A town of homes, each on its own connection."""
