"""usage: thief.py COORDINATORS_CONFIG REPLICAS_ADDRESS PORT TERM

Asks a replica of the auditor to sign a second, stale record for the ledger's newest interval, with that
coordinator's key. It prints each answer. It runs in a process of its own, and never in the driver's.
"""

import socket
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from hushgrid.ledger.source import records_at
from hushgrid.protocol import messages as m
from hushgrid.protocol.record import parse_record
from hushgrid.protocol.signing import sign_record
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership

path, address, port, term = Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:])
config = load_config(path, CoordinatorConfig)
membership = FileMembership(config)
*_, before, first = records_at(path)
blank = "price_lo price_hi fill total_lo_kw total_hi_kw bound_kw consensus countersignature signature"
held = {name: getattr(before, name) for name in ("price", "homes_kw", "generators")}
second = replace(
    first, status="stale", reason="deadline", ratio_terms=[], **held | dict.fromkeys(blank.split())
)
body = sign_record(second, config.number, membership).body

link = membership.identity.dialling.wrap_socket(socket.create_connection((address, port), 20))
frames = link.makefile("rb")
for nonce in range(1, 11):
    frame, answer = m.encode(m.AskCountersignature(nonce, first.interval, body, term)), None
    link.sendall(len(frame).to_bytes(4) + frame)
    while not isinstance(answer, m.AuditRefusal | m.Countersignature) or answer.nonce != nonce:
        header = frames.read(4) or sys.exit("the replica hung up")
        said = frames.read(int.from_bytes(header))
        answer = said and m.decode(said)
    if isinstance(answer, m.AuditRefusal):
        print(answer.reason)
    else:
        print("the_first" if parse_record(answer.record).hash == first.hash else "signed")
    time.sleep(0.3)
