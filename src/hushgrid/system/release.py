"""The version number of this release. The package, `--version` and each host's hello take it from here."""

RELEASE = "0.3.0"
