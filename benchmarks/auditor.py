"""What one cell costs a process of the auditor, on real proofs and on a stand-in's.

    python -m benchmarks.auditor [--homes 2500] [--probes 78] [--repeats 5]

The frames are decoded and checked as a replica or its worker does it, with real keys and a signed directory,
but with no link. 2% of the homes send a proof and are then left out. Times are the least CPU of the repeats.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path

import numpy as np

from hushgrid.consensus.members import members_of
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.graph import to_bitmap
from hushgrid.fleet.names import Peer
from hushgrid.market.price_grid import price_grid
from hushgrid.proof import prove
from hushgrid.proof.keys import key_pair
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.auditor.proofs import Proofs
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from hushgrid_testbed.cluster.prepare import sqlite_audit_log
from hushgrid_testbed.cluster.provision import host_key, provision
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.stand_in.proofs import Alike, Home, hand_in

BATCH = 400
SENDER = Peer("concentrator", 0)


def cpu_s(work) -> float:
    began = time.process_time()
    work()
    return time.process_time() - began


class Bench:
    def __init__(self, folder: Path, homes: int, probes: int) -> None:
        agents = np.arange(homes, dtype=np.int32)
        fleet = make_fleet(agents < 0, agents, -1000.0, 17_500.0, rating_kw=np.full(homes, 100.0))
        made = provision(folder, fleet, [("127.0.0.1:1", AuditorConfig(number=0, log=sqlite_audit_log()))])
        self._config = load_config(made.config_path(Peer("auditor", 0)), AuditorConfig)
        self._config.data_dir.mkdir()
        self._keys = [ExchangeKey(host_key(made.authority, host)) for host in range(homes)]
        self.cell = cell = made.published.fleet
        self._announce = m.Announce(0, 1, 1, cell.version, 0.0, price_grid(cell.limits)[-probes:].tolist())
        self._context = pass_context.of_a_plan(self._announce, cell, 0)
        self._bid_kw = np.linspace(7.0, -3.0, probes)
        self._homes = [
            Home(
                host,
                members_of(cell, host, key.public).homes,
                key_pair(key.secret).private,
                made.seal_key(host),
            )
            for host, key in enumerate(self._keys)
        ]
        self._ask = m.AskSeals(self._announce, 0, 0, 1, to_bitmap(agents % 50 > 0))

    def real_proofs(self) -> list[bytes]:
        return [
            prove(self._context, home.member, key.secret, self._bid_kw, os.urandom(32)).proof
            for home, key in zip(self._homes, self._keys, strict=True)
        ]

    def stand_in_proofs(self) -> list[bytes]:
        kinds = (
            Alike(0, self._homes[at : at + 256], self._keys[at].secret)
            for at in range(0, len(self._homes), 256)
        )
        return [
            bid.proofs[0]
            for each in kinds
            for bid in hand_in(self._context, self.cell, each, self._bid_kw).bids
        ]

    def start(self) -> Proofs:
        membership = FileMembership(self._config)
        held = membership.fleet, FileAuditorKeys(self._config, membership).secrets()
        return Proofs(lambda *_: held)

    def one_pass(self, auditor: Proofs, proofs: list[bytes]) -> tuple[float, float]:
        """Returns what the proofs take, and then the question about the seals."""
        bids = [(host, m.Bid(b"", [proof], salt=os.urandom(32))) for host, proof in enumerate(proofs)]
        batches = (dict(bids[at : at + BATCH]) for at in range(0, len(bids), BATCH))
        frames = [m.encode(m.Proofs(self._announce, 0, 0, batch)) for batch in batches]
        auditor.hear(SENDER, m.Proofs(self._announce, 0, 1, {}))  # another plan, so that it forgets the last
        proofs_s = cpu_s(lambda: [auditor.hear(SENDER, m.decode(frame)) for frame in frames])
        seals_s = cpu_s(lambda: auditor.hear(SENDER, self._ask))
        assert auditor.hear(SENDER, self._ask).total
        return proofs_s, seals_s


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--homes", type=int, default=2500, help="at most 4000")
    parser.add_argument("--probes", type=int, default=78)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    repeats, to_us = range(arguments.repeats), 1e6 / arguments.homes
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(Path(folder), arguments.homes, arguments.probes)
        auditor, kinds = bench.start(), {"real": bench.real_proofs(), "stand_in": bench.stand_in_proofs()}
        figures = {"proof_bytes": len(kinds["real"][0])}
        figures["first_pass_us_a_home"] = sum(bench.one_pass(auditor, kinds["real"])) * to_us
        for name, proofs in kinds.items():
            proofs_s, seals_s = np.min([bench.one_pass(auditor, proofs) for _ in repeats], axis=0)
            figures |= {f"{name}_us_a_home": proofs_s * to_us, f"{name}_then_seals_ms": seals_s * 1e3}
        figures["making_stand_in_us_a_home"] = min(cpu_s(bench.stand_in_proofs) for _ in repeats) * to_us
    print(json.dumps({name: round(value, 1) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
