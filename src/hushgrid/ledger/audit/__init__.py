"""Where the auditor's log is kept. `log` gives it its meaning, and each store only holds bytes."""
