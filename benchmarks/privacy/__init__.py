"""What attackers gain."""
