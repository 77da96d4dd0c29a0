"""A record's hash and signatures, written from docs/ledger.md alone."""

import base64
import contextlib
import hashlib
import itertools
import struct
import zlib

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

FIELDS = """version interval status reason price homes_kw generators left_out imbalance_kw passes rounds
gate_closed_at committed_at prev_hash price_lo price_hi fill pass_id homes homes_enrolled total_lo_kw
total_hi_kw bound_kw not_acted consensus ratio_terms countersignature outlooks lists_root wholesale_price
residual_kw import_kw over_limit_kw meter_stale grid_terms controls coordinator signature offers steps"""
LAST_FIELD = {2: "ratio_terms", 3: "countersignature", 5: "controls", 6: "steps"}


def head(size, *forms):
    """The shortest of `forms`, each a first byte and a `struct` code, that holds `size`."""
    for byte, code in forms:
        try:
            return bytes([byte]) + struct.pack(f">{code}", size)
        except struct.error:
            continue
    raise ValueError(size)


def pack(item):
    if item is None or isinstance(item, bool):
        return {None: b"\xc0", False: b"\xc2", True: b"\xc3"}[item]
    if isinstance(item, float):
        return head(item, (0xCB, "d"))
    if isinstance(item, int):
        if -32 <= item < 128:
            return struct.pack("b", item)
        return head(item, *enumerate("BHIQ", 0xCC), *enumerate("bhiq", 0xD0))
    if isinstance(item, bytes):
        return head(len(item), *enumerate("BHI", 0xC4)) + item
    if isinstance(item, str):
        size = len(data := item.encode())
        return (bytes([0xA0 + size]) if size < 32 else head(size, *enumerate("BHI", 0xD9))) + data
    short, long = (0x80, 0xDE) if isinstance(item, dict) else (0x90, 0xDC)
    parts = [x for pair in item.items() for x in pair] if isinstance(item, dict) else item
    first = bytes([short + len(item)]) if len(item) < 16 else head(len(item), *enumerate("HI", long))
    return first + b"".join(map(pack, parts))


def bitmap(agents, size):
    bits = bytearray(size)
    for agent in agents:
        bits[agent // 8] |= 0x80 >> agent % 8
    return bytes(bits)


def hashed_bytes(record):
    fields = record | {
        name: {int(k): kw for k, kw in record.get(name, {}).items()}
        for name in ("generators", "offers", "steps")
    }
    for name in ("left_out", "not_acted"):
        agents = [] if record.get("lists_root") else record[name]
        fields[name] = zlib.compress(bitmap(agents, max(agents) // 8 + 1), 6) if agents else b""
    names = FIELDS.split()
    parts = [pack(fields[name]) for name in names[: names.index(LAST_FIELD[min(record["version"], 6)]) + 1]]
    parts += map(base64.b64decode, record.get("later_fields", []))
    return head(len(parts), (0xDC, "H")) + b"".join(parts)


def record_hash(record):
    return hashlib.sha256(hashed_bytes(record)).hexdigest()


def shape(record):
    """Its ramp limit and nomination, by docs/schedule.md."""
    fields = (msgspec.msgpack.decode(base64.b64decode(field)) for field in record.get("later_fields", []))
    return next((field[1] for field in fields if isinstance(field, list) and field[:1] == ["shape"]), {})


def numbers(runs):
    return [agent for first, last in runs for agent in range(first, last + 1)]


def leaf(record, own):
    def steps(runs):
        bounds = [0, *(bound for first, last in runs for bound in (first, last + 1))]
        return [after - before for before, after in itertools.pairwise(bounds)]

    def listed(agents):
        runs = []
        for agent in (agent for agent in agents if any(first <= agent <= last for first, last in own)):
            runs.append([runs.pop()[0] if runs and runs[-1][1] == agent - 1 else agent, agent])
        return steps(runs)

    idle = None if record["not_acted"] is None else listed(record["not_acted"])
    return pack([steps(own), listed(numbers(record["enrolled"])), listed(record["left_out"]), idle])


def lists_root(record):
    """Before version 6, only the first leaf has anybody in it, in a fleet of up to 4,096."""

    def digest(kind, data):
        return hashlib.sha256(kind + data).digest() if any(data) else bytes(32)

    if record["version"] >= 6:
        level = [digest(b"\0", leaf(record, own)) for own in record["leaves"]]
    else:
        level = [digest(b"\0", bitmap(record["left_out"], 512) + bitmap(record["not_acted"], 512))]
    for _ in range(13):
        pairs = itertools.zip_longest(level[::2], level[1::2], fillvalue=bytes(32))
        level = [digest(b"\1", left + right) for left, right in pairs]
    return level[0].hex()


def is_signed(keys, text, signature):
    for key in keys:
        with contextlib.suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(key).verify(bytes.fromhex(signature or ""), text)
            return True
    return False


def charter_in(directory):
    signed = msgspec.msgpack.decode(directory.removeprefix(b"hushgrid bundle\n"))[1][0]
    return msgspec.msgpack.decode(signed[64:])


def is_countersigned(record, directory, is_newest=False):
    """By any key that the auditor has had, but the newest record by one that may sign its interval.

    Before version 6, a stale record needs none.
    """
    is_earlier = record["version"] < 6
    if is_earlier and record["status"] == "stale":
        return True
    unsigned = hashed_bytes(
        record | {"countersignature": None} | ({"committed_at": 0.0} if is_earlier else {})
    )
    listed = charter_in(directory)[12][1]
    keys = [key for key, last in listed if not is_newest or last is None or record["interval"] <= last]
    return is_signed(keys, b"hushgrid countersignature 1\0" + unsigned, record["countersignature"])


def is_requested(record, directory):
    """By any key that its coordinator has had, in a deployment's first chain. Only from version 6."""
    if record["version"] < 6:
        return True
    request = record | {"countersignature": None, "signature": None, "ratio_terms": [], "outlooks": []}
    keys = [key for key, _ in charter_in(directory)[11][record["coordinator"]]]
    return is_signed(
        keys, b"hushgrid record 1\0hushgrid requested " + hashed_bytes(request), record["signature"]
    )
