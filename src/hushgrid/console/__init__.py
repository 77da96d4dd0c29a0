"""What the operator sees: HTTP API, OpenADR, metrics and the web page."""
