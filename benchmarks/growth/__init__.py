"""Whether any process grows over thousands of intervals."""
