"""The version number of this release. The package, `--version` and each host's hello take it from here."""

import sys

RELEASE = "0.4.1"


def needs_extra(extra: str) -> str:
    """Says how to add it. The command needs no clone, since pip finds that hushgrid itself is installed."""
    return f"needs the {extra} extra: run {sys.executable} -m pip install 'hushgrid[{extra}]=={RELEASE}'"
