"""Verifies an exported ledger by docs/record-format.md alone. It must import nothing of hushgrid.

    python outside_verifier.py records.jsonl directory.signed authority.crt

It prints the last hash, or exits 1 and says what is wrong. It writes MessagePack itself, so that it does not
depend on the choices of the library that hushgrid writes it with.
"""

import base64
import bisect
import hashlib
import json
import struct
import sys
import zlib
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.msgpack import decode

ROWS = [
    ["version"],
    ["interval"],
    ["status", "reason"],
    ["price", "homes_kw"],
    ["generators"],
    ["left_out"],
    ["imbalance_kw"],
    ["passes", "rounds"],
    ["gate_closed_at", "committed_at"],
    ["prev_hash"],
    ["price_lo", "price_hi", "fill"],
    ["pass_id"],
    ["homes", "homes_enrolled"],
    ["total_lo_kw", "total_hi_kw", "bound_kw"],
    ["not_acted"],
    ["consensus"],
    ["ratio_terms"],
    ["countersignature"],
    ["outlooks"],
    ["lists_root"],
    ["wholesale_price", "residual_kw", "import_kw", "over_limit_kw"],
    ["meter_stale"],
    ["grid_terms"],
    ["controls"],
    ["coordinator", "signature"],
    ["offers"],
    ["steps"],
]
_ROWS_OF_VERSION = {1: ROWS[1:13], 2: ROWS[:17], 3: ROWS[:18], 5: ROWS[:24], 6: ROWS}
_BUNDLE = b"hushgrid bundle\n"
_LISTS = ("left_out", "not_acted")
_UNSIGNED = {0xCC: "B", 0xCD: "H", 0xCE: "I", 0xCF: "Q"}
_SIGNED = {0xD0: "b", 0xD1: "h", 0xD2: "i", 0xD3: "q"}


class Altered(Exception):
    pass


def shortest(number, forms):
    """In the first of these forms, by their first byte, that holds the number."""
    for first_byte, form in forms.items():
        try:
            return struct.pack(f">B{form}", first_byte, number)
        except struct.error:
            continue
    raise Altered(f"{number} does not fit in 64 bits")


def header(length, fixed_byte, fixed_below, forms):
    return bytes([fixed_byte + length]) if length < fixed_below else shortest(length, forms)


def array_header(length):
    return header(length, 0x90, 16, {0xDC: "H", 0xDD: "I"})


def pack(value):
    match value:
        case None:
            return b"\xc0"
        case bool():
            return b"\xc3" if value else b"\xc2"
        case float():
            return struct.pack(">Bd", 0xCB, value)
        case int() if -32 <= value < 128:
            return struct.pack("b", value)
        case int():
            return shortest(value, _UNSIGNED if value > 0 else _SIGNED)
        case str():
            text = value.encode()
            return header(len(text), 0xA0, 32, {0xD9: "B", 0xDA: "H", 0xDB: "I"}) + text
        case bytes():
            return shortest(len(value), {0xC4: "B", 0xC5: "H", 0xC6: "I"}) + value
        case list():
            return array_header(len(value)) + b"".join(map(pack, value))
        case dict():
            pairs = b"".join(
                pack(int(key) if key.isdigit() else key) + pack(item) for key, item in value.items()
            )
            return header(len(value), 0x80, 16, {0xDE: "H", 0xDF: "I"}) + pairs


def bitmap(agents):
    if not agents:
        return b""
    bits = bytearray(max(agents) // 8 + 1)
    for agent in agents:
        bits[agent // 8] |= 0x80 >> agent % 8
    return zlib.compress(bits, 6)


def bitmap_leaves(record):
    leaves = [bytearray(1024) for _ in range(8192)]
    for start, name in zip((0, 512), _LISTS, strict=True):
        for agent in record[name]:
            leaves[agent // 4096][start + agent % 4096 // 8] |= 0x80 >> agent % 8
    return leaves


def leaves_of_runs(record):
    pieces = sorted((first, last, leaf) for leaf, own in enumerate(record["leaves"]) for first, last in own)
    if [first for first, _, _ in pieces] + [1 << 25] != [0] + [last + 1 for _, last, _ in pieces]:
        raise Altered("its leaves do not share out the agents' numbers")

    def by_leaf(runs):
        steps, ends = [[] for _ in record["leaves"]], [0] * len(record["leaves"])
        for first, last in runs:
            while first <= last:
                _, piece_last, leaf = pieces[bisect.bisect(pieces, first, key=lambda piece: piece[0]) - 1]
                if not ends[leaf] <= first <= piece_last:
                    raise Altered("a list of agents does not rise, or names one that can't exist")
                length = min(last, piece_last) + 1 - first
                if steps[leaf] and first == ends[leaf]:
                    steps[leaf][-1] += length
                else:
                    steps[leaf] += [first - ends[leaf], length]
                first = ends[leaf] = first + length
        return steps

    lists = [by_leaf([[0, (1 << 25) - 1]]), by_leaf(record["enrolled"])]
    for agents in (record[name] for name in _LISTS):
        unknown = [None] * len(record["leaves"])
        lists.append(unknown if agents is None else by_leaf([agent, agent] for agent in agents))
    return [pack(list(leaf)) for leaf in zip(*lists, strict=True)] + [b""] * (8192 - len(record["leaves"]))


def tree_root(record):
    def hashed(first_byte, data):
        return hashlib.sha256(first_byte + data).digest() if data.strip(b"\0") else bytes(32)

    leaves = leaves_of_runs(record) if record["version"] >= 6 else bitmap_leaves(record)
    level = [hashed(b"\0", leaf) for leaf in leaves]
    while len(level) > 1:
        level = [hashed(b"\1", left + right) for left, right in zip(level[::2], level[1::2], strict=True)]
    return level[0].hex()


def has_tree(record):
    return record["version"] >= 5 and record["lists_root"] is not None


def hashed_bytes(record):
    record = {"version": 1} | record
    names = [name for row in _ROWS_OF_VERSION[record["version"]] for name in row]
    lists = {name: b"" if has_tree(record) else bitmap(record[name]) for name in _LISTS if name in names}
    fields = record | lists
    if record["version"] == 2:
        short = pack([fields[name] for name in names[:-2]])
        if hashlib.sha256(short).hexdigest() == record["hash"]:
            return short
    parts = [*(pack(fields[name]) for name in names), *map(base64.b64decode, record.get("later_fields", []))]
    return array_header(len(parts)) + b"".join(parts)


def is_signed(key, signature, data):
    try:
        key.verify(signature, data)
    except InvalidSignature:
        return False
    return True


def opened(kind, signed, authority):
    signature, body = signed[:64], signed[64:]
    if not is_signed(authority, signature, b"hushgrid %b 1\0" % kind + body):
        raise Altered("the authority did not sign this directory")
    return decode(body)


def charter_in(bundle, authority):
    index, parts = decode(bundle.removeprefix(_BUNDLE))[:2]
    index = opened(b"index", index, authority)
    named = {index[2], *(each for row in index[6] for each in row[6:8])}
    if any(hashlib.sha256(part).digest() not in named for part in parts):
        raise Altered("this directory has a part that its index does not name")
    return opened(b"charter", parts[0], authority)


def auditor_keys(directory, authority_pem):
    authority = x509.load_pem_x509_certificate(authority_pem).public_key()
    is_bundle = directory.startswith(_BUNDLE)
    auditor = (
        charter_in(directory, authority)[12] if is_bundle else opened(b"directory", directory, authority)[20]
    )
    return [(Ed25519PublicKey.from_public_bytes(key), last) for key, last in auditor[1]]


def countersigners(record, keys):
    """Returns the last interval of each key by which its countersignature holds."""
    signature = bytes.fromhex(record["countersignature"] or "")
    undated = {"committed_at": 0.0} if record["version"] < 6 else {}
    signed = b"hushgrid countersignature 1\0" + hashed_bytes(record | undated | {"countersignature": None})
    return [last for key, last in keys if is_signed(key, signature, signed)]


def verify(lines, keys):
    """Returns the last hash."""
    before, is_vouched_for = {"hash": None, "version": 1}, True
    for number, line in enumerate(lines):
        record = {"version": 1} | json.loads(line)
        if record["interval"] != number or record["prev_hash"] != before["hash"]:
            raise Altered(f"record {number} does not follow the one before it")
        if record["version"] not in _ROWS_OF_VERSION or record["version"] < before["version"]:
            raise Altered(f"record {number} can't be of version {record['version']}")
        if record["hash"] != hashlib.sha256(hashed_bytes(record)).hexdigest():
            raise Altered(f"record {number} does not match its hash")
        if has_tree(record) and record["lists_root"] != tree_root(record):
            raise Altered(f"record {number} has other lists of agents than its root names")
        if record["version"] >= 6 or (record["version"] >= 3 and record["status"] == "fresh"):
            if not (last_intervals := countersigners(record, keys)):
                raise Altered(f"record {number} is not countersigned")
            is_vouched_for = any(last is None or number <= last for last in last_intervals)
        before = record
    if not is_vouched_for:
        raise Altered("the newest record is not countersigned by a key that may sign it")
    return before["hash"]


if __name__ == "__main__":
    export, directory, authority = (Path(name).read_bytes() for name in sys.argv[1:])
    try:
        print(verify(export.splitlines(), auditor_keys(directory, authority)))
    except Altered as error:
        sys.exit(str(error))
