"""Reads the nodes, agents, signing requests and times that the options of `hushgrid enroll` name."""

import argparse
import re
import time
from pathlib import Path

import numpy as np

from hushgrid.authority.register import Register
from hushgrid.cli.ratings import add_rating_arguments
from hushgrid.fleet.authority import PublicKeys, requested_keys
from hushgrid.fleet.names import Peer, parse_peer
from hushgrid.market.units import Index
from hushgrid.system.errors import BadInput

_DAYS = 14.0
_MOST_DAYS = 365


def add_invitation_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--days", type=float, default=_DAYS, help="an invitation lasts (default %(default)g)")
    add_rating_arguments(parser, "each new home (default: as given to init)")


def expiry(days: float) -> float:
    """Returns when an invitation of so many days ends."""
    if not 0 < days <= _MOST_DAYS:
        raise BadInput(f"an invitation can last up to {_MOST_DAYS} days, not {days:g}")
    return time.time() + 86_400 * days


def read_request(path: Path | None) -> PublicKeys | None:
    try:
        return None if path is None else requested_keys(path.read_bytes())
    except (OSError, ValueError) as error:
        raise BadInput(f"{path}: not a request made by `hushgrid enroll DIR request`: {error}") from error


def named_peer(name: str) -> Peer:
    try:
        return parse_peer(name)
    except ValueError as error:
        raise BadInput(str(error)) from error


def named_agents(register: Register, texts: list[str]) -> Index:
    return np.unique(np.concatenate([_agents(register, text) for text in texts]))


def _agents(register: Register, text: str) -> Index:
    if text.startswith("host-"):
        register.require_host(host := named_peer(text))
        return register.hosts.agents_of(host.number)
    span, agents = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9}))?", text), register.hosts.agent_numbers
    if span is None or not int(span[1]) <= int(span[2] or span[1]) < agents:
        raise BadInput(f"{text!r} is not a host's name, or a number or range among agents 0-{agents - 1}")
    if not len(found := register.hosts.enrolled(int(span[1]), int(span[2] or span[1]))):
        raise BadInput(f"no agent has the number {text}; `hushgrid enroll DIR list` shows each host's")
    return found
