"""All that depends on hushgrid's internals. If a lane ends in ERROR after a change, look here first.

A record's fields come from `ledger export` and the API. A stored record is only hashed.
"""

import contextlib
import hashlib
import re
import sqlite3
import zlib
from pathlib import Path

import msgspec
import numpy as np

# etcd keys.
RECORDS, RECORDS_END = "/hushgrid/records/", "/hushgrid/records0"
EVERYTHING, HEAD = ("/hushgrid/", "/hushgrid0"), "/hushgrid/head"
AUDIT_PAGE = "/hushgrid/audit/pages/%012d"
ARCHIVED = b"\xc1"  # A value that starts so is a compressed header, whose lists are in the archive.


def record_key(interval):
    return f"{RECORDS}{interval:012d}"


def record_hash(stored):
    """With lists beside them, the hashed bytes are the first of an array of three or four: see ledger.md."""
    if stored.startswith(ARCHIVED):
        return hashlib.sha256(zlib.decompress(stored[1:])).hexdigest()
    items = msgspec.msgpack.decode(stored)
    return hashlib.sha256(items[0] if len(items) <= 4 else stored).hexdigest()


# Log lines at which blows are aimed. A coordinator that writes any of them is the leader.
LEADER_SAYS = {
    "leading": b'"event": "leading"',
    "append": b'"outcome": "decided"',  # the auditor has signed, and the append is milliseconds away
    "sent": b'"event": "committed"',
}
JOINED_BROKER = re.compile(rb"connected to a broker.*?(\d+\.\d+\.\d+\.\d+)")


def lone_auditor_page(data_dir, interval):
    """Bytes that change when the auditor opens a total. Used only to aim blows."""
    db = sqlite3.connect(f"file:{data_dir}/log.db?mode=ro", uri=True)
    try:
        return db.execute("select cast(data as blob) from pages where interval = ?", (interval,)).fetchone()
    finally:
        db.close()


def newest_journal_file(data_dir, kind):
    return max(
        (p for p in (data_dir / "journal" / kind).iterdir() if p.name.isdigit()), key=lambda p: int(p.name)
    )


def saved_bid_file(data_dir, interval):
    return data_dir / "journal/bids" / str(interval)


def saved_bid(data):
    """A row for each segment: (device's name, p_max, p_min, price_lo, price_hi)."""
    decode = msgspec.msgpack.decode
    _, entries = decode(data.split(b"\n", 1)[1][4:])  # after a header and a checksum
    names, _, devices, *columns = decode(decode(entries["bids"])[1])
    numbers = (np.frombuffer(column).tolist() for column in columns[:4])
    return list(zip((names[d].split()[0] for d in np.frombuffer(devices, np.int32)), *numbers, strict=True))


def altered(python, code):
    """The command, with `code` run first."""
    return [python, "-c", f"import sys\nfrom hushgrid.cli.main import main\n{code}\nsys.exit(main())"]


LIE_STRUCK = "the lie struck: "


def lying(python, orders):
    """The command for a node that tells whichever lie the file `orders` names."""
    return [python, Path(__file__).with_name("lying_node.py"), orders]


# As a `sitecustomize` for `hushgrid run`. Each of a scenario's liars proves a true bid, and hands in another.
LIARS_GIVE_FALSE_ROWS = f"""
import sys
if sys.orig_argv[-1].startswith("host-"):
    from hushgrid_testbed.faults import liars
    def false_row(context, member, secret, claim_kw, fresh):
        print("{LIE_STRUCK}false_row", flush=True)
        proved = liars.prove_openly(context, member, secret, 0 * claim_kw, fresh)
        return proved._replace(input=proved.input + liars.row_of([60 * liars.UNITS_PER_KW] * len(claim_kw)))
    liars.forge = false_row
"""

DELIVERS_BEFORE_APPENDING = """
import time
from hushgrid.protocol.coordinator.leader import Leader
from hushgrid.ledger.etcd import EtcdLedger
store, append = EtcdLedger.append, Leader._append
EtcdLedger.append = lambda *args: (time.sleep(.4), store(*args))[1]
def early(s, record):
    s._cells.deliver(record, s._cells.audience(), True, 0.0)
    yield from append(s, record)
Leader._append = early
"""

DAWDLES_AT_EACH_STEP = """
from hushgrid.protocol.device.device_pass import DevicePass as P
def dawdling(step):
    def slow(s, *args):
        yield from s._pause(1.8)
        return (yield from step(s, *args))
    return slow
P._save_the_bids, P._prove = dawdling(P._save_the_bids), dawdling(P._prove)
"""

# A home that subscribes as often as its token allows, sends to itself, and never reads. It tries its own
# inbox plainly and in each queue group, and the beacons.
DEAF_CONSUMER = r"""
import json, socket, ssl, sys, threading, time
folder, me, *servers = sys.argv[1:]
subject = f"hushgrid.{me}.{me}".encode()
plain, beacons = [subject], [b"hushgrid.all.*.*"]
grouped = [f"hushgrid.{me}.* {group}".encode() for group in range(8)]
tls = ssl.create_default_context(cafile=f"{folder}/broker-authority.crt")
token = open(f"{folder}/broker.jwt").read().strip()
def dial(server):
    s = socket.create_connection((server, 22200)); s.recv(9999)
    s = tls.wrap_socket(s, server_hostname=server)
    s.sendall(b"CONNECT %b\r\n" % json.dumps(dict(jwt=token, verbose=False)).encode())
    return s
def deaf(server, to):
    while True:
        try:
            s = dial(server)
            s.sendall(b"".join(b"SUB %b %d\r\n" % (to[i % len(to)], i) for i in range(2040)))
            while True: time.sleep(.3); s.sendall(b"PONG\r\n")
        except OSError: time.sleep(.1)
def talk(server):
    while True:
        try:
            s = dial(server); time.sleep(2)
            while True: s.sendall(b"PUB %b 0\r\n\r\n" % subject * 100); time.sleep(.1)
        except OSError: time.sleep(.1)
for server in servers:
    for to in (plain, plain, grouped, grouped, beacons):
        threading.Thread(target=deaf, args=(server, to)).start()
    threading.Thread(target=talk, args=(server,)).start()
"""

OPENS_ALL_EXACT_PRICES = """
from hushgrid.market.crossing import Crossing
from hushgrid.protocol.auditor import rules
from types import SimpleNamespace as Some
real = Crossing.next_price
def is_granted(s, price):
    log = Some(exact_prices=[float(s.probes[rung]) for rung in s.totals_kw])
    try: rules.check_closes_in(log, Some(price=price, exact=True))
    except rules.Refused: return False
    return True
def greedy(s, left, *more):
    spare = (float(price) for rung, price in enumerate(s.probes) if rung not in s.totals_kw)
    return real(s, left, *more) or (next((p for p in spare if is_granted(s, p)), None) if left > 0 else None)
Crossing.next_price = greedy
"""

OPENS_ALL_BLURRED_PRICES = """
from hushgrid.market.search import Search
def next_blurred(s, left):
    s.has_had_all = left <= 1
    return [float(s._grid[-1 - left])] if left > 0 else []
Search.next_blurred, Search.is_proven = next_blurred, property(lambda s: getattr(s, "has_had_all", False))
"""


def rot_record(data_dir, stored):
    """Flips a bit of the price, in each copy in etcd's database. Returns how many there were."""
    count = 0
    for path in data_dir.glob("life-*/**/snap/db"):
        with path.open("r+b") as file:
            for found in re.finditer(re.escape(stored), file.read()):
                at = stored.index(b"\xcb") + 3
                file.seek(found.start() + at)
                file.write(bytes([stored[at] ^ 16]))
                count += 1
    return count


def append_to_sqlite(path, interval, stored):
    db = sqlite3.connect(path)
    with db:
        db.execute(
            "insert into records values (?, ?, ?)", (interval, stored, hashlib.sha256(stored).hexdigest())
        )
    db.close()


FLOODS = r"""
import json, os, socket, ssl, sys, time
folder, me, server, victim, burst = sys.argv[1:]
tls = ssl.create_default_context(cafile=f"{folder}/broker-authority.crt")
s = socket.create_connection((server, 22200)); s.recv(9999)
s = tls.wrap_socket(s, server_hostname=server)
hello = dict(jwt=open(f"{folder}/broker.jwt").read().strip(), verbose=False)
s.sendall(b"CONNECT %b\r\n" % json.dumps(hello).encode())
for _ in range(450):
    line = b"PUB hushgrid.%b.%b 200\r\n%b\r\n" % (victim.encode(), me.encode(), os.urandom(200))
    s.sendall(line * int(burst) + b"PONG\r\n"); time.sleep(.1)
"""


WORKER_MODULE = "hushgrid.services.auditor.worker"

SIGNS_WITH_A_WORKERS_SECRET = """
from hushgrid.transport import auditor_keys as k
def countersign(s, data):
    key = k.Ed25519PrivateKey.from_private_bytes(s._seals.exchange.secret)
    return key.sign(k.COUNTERSIGNATURE_CONTEXT + data)
k.FileAuditorKeys.countersign = countersign
"""

TAKES_ANY_COUNTERSIGNATURE = """
from hushgrid.transport.membership import FileMembership
FileMembership.verify_auditor = lambda *args, **named: True
"""


def alter_archived(path, interval, alter):
    """`alter` takes a record's header and leaves, and returns others. With no leaves, the header is alone."""
    db = sqlite3.connect(path)
    with db:
        (body,) = db.execute("select body from records where interval = ?", (interval,)).fetchone()
        header, packed, excerpt = msgspec.msgpack.decode(body)
        header, leaves = alter(header, msgspec.msgpack.decode(zlib.decompress(packed)))
        packed = zlib.compress(msgspec.msgpack.encode(leaves), 4)
        body = msgspec.msgpack.encode([header, packed, excerpt]) if leaves else header
        db.execute("update records set body = ? where interval = ?", (body, interval))
    db.close()


def with_others_left_out(header, leaves):
    own, enrolled, left_out, idle = msgspec.msgpack.decode(leaves[0])
    return header, [msgspec.msgpack.encode([own, enrolled, [] if left_out else enrolled, idle]), *leaves[1:]]


def are_alike(archives):
    """Returns whether these files of a day hold the same records."""

    def bodies(path):
        with contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as db:
            return tuple(db.execute("select body from records order by interval"))

    with contextlib.suppress(sqlite3.OperationalError):  # one is being replaced
        return len({*map(bodies, archives)}) == 1
    return False


AUDIT_LOG, AUDIT_HEAD = ("/hushgrid/audit/", "/hushgrid/audit0"), "/hushgrid/audit/newest"


def term_in(audit_head):
    return msgspec.msgpack.decode(audit_head[32:])["end"]["term"]  # after a checksum


def thief(python):
    return [python, Path(__file__).with_name("thief.py")]
