"""`hushgrid token`: make or revoke a token in a node's config, and leave the rest of it as it is."""

import argparse
import contextlib
import fcntl
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, get_args

import msgspec
import tomlkit

from hushgrid.console.served import load_served_config
from hushgrid.console.settings import Role, mint_token, parse_http
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a coordinator's or auditor's TOML file")
    parser.add_argument("name", metavar="NAME", help="who will hold it; an OpenADR client's id")
    action = parser.add_mutually_exclusive_group()
    action.add_argument("--role", choices=get_args(Role), default="viewer", help="default %(default)s")
    action.add_argument("--revoke", action="store_true")


def main(arguments: argparse.Namespace) -> int:
    path = Path(os.path.realpath(arguments.config))
    with _one_at_a_time(path):
        return _change(path, arguments)


@contextlib.contextmanager
def _one_at_a_time(path: Path) -> Iterator[None]:
    """A command that had the lock before has replaced the file, and then the new one must be locked."""
    while True:
        try:
            file = path.open("rb")
        except OSError as error:
            raise BadInput(f"{path}: can't be read: {error.strerror}") from error
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if os.path.samestat(os.fstat(file.fileno()), path.stat()):
                yield
                return


def _change(path: Path, arguments: argparse.Namespace) -> int:
    name = arguments.name
    table = load_served_config(path).http
    tokens = parse_http(table or {}, path).tokens
    kept = [token for token in tokens if token.name != name]
    if arguments.revoke:
        if len(kept) == len(tokens):
            raise BadInput(f"{path} has no token named {name}; it has {[token.name for token in tokens]}")
        _write_tokens(path, msgspec.to_builtins(kept))
        print(f"Revoked {name}. A running console follows within a second.", file=sys.stderr)
        return 0
    if len(kept) < len(tokens):
        raise BadInput(f"{path} already has a token named {name}; choose another name, or --revoke it first")
    secret, token = mint_token(name, arguments.role)
    entries = msgspec.to_builtins([*kept, token])
    http = parse_http((table or {}) | {"tokens": entries}, path)
    _write_tokens(path, entries)
    print(secret, flush=True)
    print(f"That is {name}'s {token.role} token. It can't be shown again.", file=sys.stderr)
    if token.role in ("operator", "viewer"):
        print(f"To sign a browser in, open {http.link(secret)}", file=sys.stderr)
    if table is None:
        print("The config now has an [http] table. Restart the node to serve it.", file=sys.stderr)
    return 0


def _write_tokens(path: Path, entries: list[dict[str, Any]]) -> None:
    try:
        document = tomlkit.parse(path.read_text("utf-8-sig"))
        http = document.setdefault("http", tomlkit.table(is_super_table=False))
        http.pop("tokens", None)
        http["tokens"] = entries
        replace_file(path, tomlkit.dumps(document).encode(), like=path.stat())
    except OSError as error:
        raise BadInput(f"{path}: can't be rewritten: {error.strerror}") from error
