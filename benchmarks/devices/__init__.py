"""What members' own devices deliver, and whether they keep their limits. See docs/devices.md."""
