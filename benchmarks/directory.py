"""Times how a server takes a new directory: fetching, checking, and saving it with fsync.

    python -m benchmarks.directory [--homes 4000 400000 2000000]

Each home is a host with a random key. Both ends of a fetch are in this process, so no network is timed.
After every change, the server's keys and cells are checked against what was signed.
"""

import argparse
import json
import os
import resource
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.directory import CELL_HOSTS, AuditorListing
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.charter import Charter
from hushgrid.fleet.directory.drafts import CellDraft, Draft, sign_next
from hushgrid.fleet.directory.files import write_directory
from hushgrid.fleet.directory.index import DirectoryIndex
from hushgrid.fleet.directory.roll import Keys, Roll
from hushgrid.fleet.fleet import LoweredShare
from hushgrid.fleet.key_files import write_keys
from hushgrid.ledger.location import LedgerConfig
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.transport.fetching import Fetcher
from hushgrid.transport.membership import FileMembership

JOINS = 20


class Signer:
    def __init__(self, homes):
        self.authority, self.homes, self.lot = Authority.create(), homes, np.random.default_rng()
        rules = {"price_floor": -500.0, "price_cap": 3000.0, "min_homes": 100, "min_share": 0.75}
        self.charter = Charter(seed=os.urandom(32), auditor=AuditorListing(("auditor:7300",)), **rules)
        self.version, self.index, self.parts = 0, b"", {}
        by_cell = np.array_split(self.lot.permutation(homes), round(homes / CELL_HOSTS) or 1)
        self.cells = [
            _cell(n, np.sort(hosts), os.urandom(32 * len(hosts))) for n, hosts in enumerate(by_cell)
        ]
        self.sign(self.cells)

    def sign(self, cells):
        self.version += 1
        draft = Draft(self.charter, DirectoryIndex(), cells)
        news = sign_next(self.authority.key, draft, self.version, self.index, self.parts.get)
        self.index = news.index
        self.parts |= news.by_hash()

    def join(self, count):
        drawn = self.lot.integers(len(self.cells), size=count).tolist()
        for number in drawn:
            roll, keys = self.cells[number][:2]
            self.cells[number] = _cell(
                number, np.append(roll.hosts, self.homes), keys.exchange_keys + os.urandom(32)
            )
            self.homes += 1
        self.sign([self.cells[number] for number in sorted(set(drawn))])


def _cell(number, hosts, exchange_keys):
    hosts, homes = hosts.astype(np.int32), np.ones(len(hosts), np.bool_)
    columns = {"generator": ~homes, "active": homes, "cohort": hosts, "rating_kw": 25.0 * homes}
    roll = Roll(cell=number, hosts=hosts, agents=hosts, host=np.arange(len(hosts), dtype=np.int32), **columns)
    return CellDraft(roll, Keys(exchange_keys=exchange_keys))


def follow(server, signer):
    """Returns the milliseconds, and the kilobytes that the server was sent."""
    began, announcement, questions, answers = time.perf_counter(), Bundle(signer.index).encode(), deque(), []
    sender = Fetcher(signer.parts.get)
    server.fetcher.fetch(
        0, server.to_fetch(announcement), questions.append, lambda: server.adopt(announcement)
    )
    sent = len(announcement)
    while questions:
        sender.hear(0, questions.popleft(), answers.append)
        sent += len(answers[0])
        server.fetcher.hear(0, answers.pop(), questions.append)
    took_ms = 1e3 * (time.perf_counter() - began)
    assert (server.fleet.version, server.fleet.home_count) == (signer.version, signer.homes)
    for roll, keys, *_ in signer.cells:
        assert server.exchange_key_of(int(roll.hosts[-1])) == keys.exchange_keys[-32:]
        assert np.array_equal(server.fleet.cell(roll.cell).agent_numbers, roll.agents)
    return round(took_ms, 1), sent // 1000


def measure(homes, folder):
    signer, key = Signer(homes), Ed25519PrivateKey.generate()
    config = AuditorConfig(
        log=LedgerConfig(),
        number=0,
        keys=folder,
        directory=folder / "directory.signed",
        data_dir=folder / "data",
    )
    config.data_dir.mkdir()
    write_keys(folder, signer.authority, signer.authority.issue(config.peer, key.public_key()), key)
    write_directory(config.directory, signer.index, signer.parts.get)
    began = time.perf_counter()
    server = FileMembership(config)
    figures = {"homes": homes, "first_start_s": round(time.perf_counter() - began, 2)}
    joins = sorted(signer.join(1) or follow(server, signer) for _ in range(JOINS))
    figures |= {"join_ms_kb": joins[JOINS // 2], "worst_join_ms": joins[-1][0]}
    signer.join(14)
    figures["fourteen_joins_ms_kb"] = follow(server, signer)
    signer.charter = replace(signer.charter, lowered_share=LoweredShare(0.5, 1, 144))
    signer.sign([])
    figures["new_charter_ms_kb"] = follow(server, signer)
    figures["charter_to_a_home_bytes"] = len(server.signed_for(0, signer.version - 1))
    figures["roll_to_a_home_bytes"] = len(server.signed_for(0))
    signer.join(5 * len(signer.cells))
    figures["nearly_every_cell_ms_kb"] = follow(server, signer)
    began = time.perf_counter()
    assert server.fleet.homes.sum() == len(server.fleet.host) == signer.homes
    figures["whole_arrays_ms"] = round(1e3 * (time.perf_counter() - began), 1)
    return figures | {"peak_mb_of_both_ends": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--homes", type=int, nargs="+", default=[4000, 400_000, 2_000_000])
    for homes in parser.parse_args().homes:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps(measure(homes, Path(folder))), flush=True)


if __name__ == "__main__":
    main()
