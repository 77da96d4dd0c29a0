"""Tomorrow's plan: the import that the ledger and the posted prices foretell, and what could be shed."""
