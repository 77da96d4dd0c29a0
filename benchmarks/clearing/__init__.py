"""The main job, and the studies behind it."""
