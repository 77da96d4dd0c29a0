"""The record of each interval, its hash chain, and where it is kept."""
