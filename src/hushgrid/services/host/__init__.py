"""The process that carries agents."""
