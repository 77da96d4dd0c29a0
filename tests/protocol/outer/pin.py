"""Writes golden.json, which pins the outer layer: `python -m tests.protocol.outer.pin`.

Run it for each release, once test_golden.py passes, so that what the release has added is pinned too.
Running it to make that test pass breaks every node that is already out.
"""

import json
from pathlib import Path
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec import NODEFAULT, inspect, msgpack, structs

from hushgrid.fleet import broker_access, invitations
from hushgrid.fleet.directory import roll
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.names import Peer
from hushgrid.market.connection import Terms
from hushgrid.market.controls import Change, Controls
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import head_statement, hello_statement
from hushgrid.transport import framing
from hushgrid.transport.beacon import Beacon
from hushgrid.transport.session import Session
from tests.fleet.support import Signer
from tests.protocol.outer.support import AUTHORITY_KEY, FROZEN_KINDS, example, identity_of, types_in
from tests.records import with_lists

GOLDEN_FILE = Path(__file__).with_name("golden.json")
CALLER, CALLEE = Peer("host", 0), Peer("host", 1)
HOMES_KEY = identity_of(CALLER).key
RENEWED = invitations.Credentials(3, b"certificate", "token", b"authority", Timetable(300.0, 0.0, 240.0), b"")
_RENEWAL = invitations.Request, invitations.Credentials, invitations.Refusal
_UNFRAMED = Beacon, *_RENEWAL, Bundle, Charter, roll._Body, roll.Keys, DirectoryIndex


def shapes():
    """Returns each struct's fields, by its tag or else its name."""
    within = (each for kind in (*FROZEN_KINDS, *_UNFRAMED) for each in types_in(inspect.type_info(kind)))
    return {_name(kind): [*map(_field, kind.fields)] for kind in within if hasattr(kind, "fields")}


def _field(field):
    default = field.default if field.default_factory is NODEFAULT else field.default_factory()
    shown = "defaults" if hasattr(default, "__struct_fields__") else repr(default)
    return f"{field.name}: {_name(field.type)}" + ("" if field.required else f" = {shown}")


def _name(kind):
    """A union of tagged structs may gain kinds, so it does not list them. Each has a shape of its own."""
    if isinstance(kind, tuple):
        return ", ".join(map(_name, kind))
    if not isinstance(kind, inspect.Type):
        return repr(kind)
    if hasattr(kind, "fields"):
        return getattr(kind, "tag", None) or kind.cls.__name__
    if isinstance(kind, inspect.UnionType):
        names = {"tagged" if getattr(each, "tag", None) else _name(each) for each in kind.types}
        return " | ".join(sorted(names))
    bounds = (f"{name} {_name(value)}" for name, value in structs.asdict(kind).items() if value is not None)
    return f"{type(kind).__name__.removesuffix('Type')}({', '.join(bounds)})"


def record():
    terms = Terms(1, 2, 3, 4, 5, 6)
    header = Record(
        interval=7,
        status="fresh",
        price=8.5,
        generators={9: -10.5},
        gate_closed_at=11.5,
        committed_at=12.5,
        prev_hash="ab" * 32,
        outlooks=[SignedOutlook(12, 13.5, 14.5, "cd", (15, 16))],
        grid_terms=terms,
        controls=Controls((Change(17, "by", 18.5, "what"),), (9,), terms),
        coordinator=1,
        signature="ef",
        countersignature="01",
    )
    return with_lists(header, left_out=[3], not_acted=[4], enrolled=range(5000))


def fixed_bytes():
    """Returns what this release writes, for the parts that must not change by a byte."""
    fresh_keys = [X25519PrivateKey.from_private_bytes(bytes([byte]) * 32) for byte in (16, 32)]
    with mock.patch("hushgrid.transport.session.X25519PrivateKey", **{"generate.side_effect": fresh_keys}):
        caller = Session.call(identity_of(CALLER), CALLEE)
        callee = Session.answer(identity_of(CALLEE), CALLER, caller.greeting)
    subjects = (
        broker_access.beacon_subject(3, "concentrator-1"),
        broker_access.request_subject("host-0"),
        broker_access.renewal_inbox("host-0"),
    )
    return {
        "session hello": caller.greeting,
        "session welcome": callee.greeting,
        "session part": callee.seal(b"frame"),
        "frame on a direct link": b"".join(framing.pieces(b"frame")),
        "subjects": " ".join(subjects).encode(),
        "record": record().body,
        "excerpt": record().excerpt_for(1).body,
        "requested part": record().requested_part,
        "countersigned part": record().countersigned_part,
        "head statement": head_statement(m.SignedHead(1, 2, "ab", 3.5)),
        "hello statement": hello_statement(1, m.HelloSummary(2, "ab")),
    }


def _renewal():
    request = invitations.Request.make(HOMES_KEY)
    encrypted = invitations.encrypt_credentials(RENEWED, ExchangeKey(HOMES_KEY).public)
    answer = invitations.sign_answer(AUTHORITY_KEY, request, encrypted)
    return {"request": request.hex(), "answer": answer.hex()}


def _directory():
    signer = Signer()
    return {
        "authority": signer.public.public_bytes_raw().hex(),
        "bundle": signer.opened().for_hosts(1, -1).hex(),
    }


if __name__ == "__main__":
    golden = {
        "shapes": shapes(),
        "frames": {kind.__struct_config__.tag: m.encode(example(kind)).hex() for kind in FROZEN_KINDS},
        "beacon": msgpack.encode(example(Beacon)).hex(),
        "fixed": {name: data.hex() for name, data in fixed_bytes().items()},
        "directory": _directory(),
        "renewal": _renewal(),
    }
    GOLDEN_FILE.write_text(json.dumps(golden, indent=1, sort_keys=True) + "\n")
