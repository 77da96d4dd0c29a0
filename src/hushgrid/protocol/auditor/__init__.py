"""The auditor: it alone can take the seals off a total, and does so only as `rules` allow."""
