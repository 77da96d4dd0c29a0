# The auditor counts homes by their kind
