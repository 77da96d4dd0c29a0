"""Links, frames and rounds."""
