"""The auditor as a process."""
