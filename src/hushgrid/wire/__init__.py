"""Messages, identities and TLS links."""
