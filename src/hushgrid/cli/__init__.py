"""The hushgrid command."""
