"""How etcd and its members' archives grow with a large fleet's records, and the auditor's log with its sets.

    python -m benchmarks.ledger.archive [--homes 2000000] [--days 14]

Three real members run on this machine. Each record has both signatures, two outlooks, a grid connection and
60 generators. 2% of the homes are left out, 0.1% have not acted, and 1% have retired. Days pass in seconds,
so etcd is compacted after each, as far as it would have compacted itself.
"""

import argparse
import tempfile
import time
import zlib
from contextlib import closing
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.ledger.ledger_size import timed
from hushgrid.ledger.archive import DAY_RECORDS, lacks_its_lists
from hushgrid.ledger.audit.location import open_audit_log
from hushgrid.ledger.audit.store import kept_intervals
from hushgrid.ledger.chain import last, walk
from hushgrid.ledger.etcd_store import connect
from hushgrid.ledger.gateway import Gateway, encoded
from hushgrid.ledger.location import open_reader
from hushgrid.market.connection import Terms
from hushgrid.market.outlook import SignedOutlook
from hushgrid.protocol.agent_lists import AgentLists, Division
from hushgrid.protocol.auditor.log import Begun, Countersigned, Entry, Opened, SetFixed
from hushgrid.protocol.ledger import KEPT_WHOLE
from hushgrid.protocol.record import Record, pack_flags
from tests.ledger.support import Cluster, eventually, fill

DRAW = np.random.default_rng(1)
REVISIONS_KEPT = 1000
SETTLED_AFTER_DAYS = 8
CELL_HOMES = 2500
FIGURES = """price homes_kw gate_closed_at committed_at price_lo price_hi fill total_lo_kw total_hi_kw
bound_kw wholesale_price residual_kw import_kw over_limit_kw"""


def sample(homes: int, generators: int, absent: float = 0.02) -> Record:
    def signature() -> str:
        return DRAW.bytes(64).hex()

    def outlook() -> SignedOutlook:
        return SignedOutlook(
            100_000, DRAW.random(), DRAW.random(), signature(), tuple(DRAW.integers(300, size=24).tolist())
        )

    record = replace(
        Record(interval=0, status="fresh", gate_closed_at=0.0, committed_at=0.0, prev_hash=None),
        generators={homes + number: -1e4 * DRAW.random() for number in range(generators)},
        pass_id=int(DRAW.integers(1 << 62)),
        homes=homes,
        homes_enrolled=homes,
        consensus="tree",
        ratio_terms=DRAW.integers(1 << 62, size=3).tolist(),
        countersignature=signature(),
        signature=signature(),
        outlooks=[outlook(), outlook()],
        grid_terms=Terms(),
        **{name: DRAW.random() for name in FIGURES.split()},
    )
    enrolled = np.random.default_rng(2).random(homes) >= 0.01
    lists = enrolled, enrolled & (DRAW.random(homes) < absent), DRAW.random(homes) < 0.001
    return record.with_lists(AgentLists.of(Division.by_number(homes), *lists))


def compacted_mb(gateway: Gateway, kept: int = REVISIONS_KEPT) -> tuple[float, float]:
    """Returns the size of etcd's file, and how much of it is in use."""
    revision = int(gateway.call("maintenance/status", {})["header"]["revision"]) - kept
    if revision > 0:
        gateway.call("kv/compaction", {"revision": revision, "physical": True}, within_s=60, attempt_s=60)
    for _ in range(3):  # pages count as free only after later commits
        gateway.call("kv/put", {"key": encoded("tick")})
        time.sleep(0.2)
    status = gateway.call("maintenance/status", {})
    return int(status["dbSize"]) / 1e6, int(status["dbSizeInUse"]) / 1e6


def play_days(cluster: Cluster, gateway: Gateway, samples: list[Record], days: int) -> Record:
    records: list[Record] = []
    sizes = []
    with closing(open_reader(cluster.ledger)) as reader:
        for day in range(days):
            records = records[-1:]
            for interval in range(day * DAY_RECORDS, (day + 1) * DAY_RECORDS):
                placed = {"interval": interval, "prev_hash": records[-1].hash if records else None}
                records.append(replace(samples[interval % len(samples)], **placed))
            fill(cluster.ledger, records[-DAY_RECORDS:])
            if (due := records[-1].interval - KEPT_WHOLE) >= 0:
                eventually(lambda: lacks_its_lists(*reader.read_headers(due, 1)))
            file_mb, used_mb = compacted_mb(gateway)
            sizes.append(used_mb)
            archive_mb = sum(file.stat().st_size for file in cluster.disks[0].glob("archive/*.db")) / 1e6
            print(
                f"  day {day + 1}: etcd {file_mb:.1f} MB, {used_mb:.2f} in use; archive {archive_mb:.0f} MB",
                flush=True,
            )
    if days > SETTLED_AFTER_DAYS:
        daily_mb = (sizes[-1] - sizes[SETTLED_AFTER_DAYS - 1]) / (days - SETTLED_AFTER_DAYS)
        print(f"  etcd's data grows by {0.365 * daily_mb:.2f} GB a year")
    return records[-1]


def log_intervals(
    cluster: Cluster, gateway: Gateway, homes: int, absent: float, passes: int, count: int
) -> None:
    left_out = DRAW.random(homes) < absent
    cells = zlib.compress(DRAW.integers(1 + homes // CELL_HOMES, size=left_out.sum()).astype("<i4").tobytes())
    sets, record = (pack_flags(~left_out), pack_flags(left_out)), sample(homes, 60, absent)
    before_mb, times_ms = compacted_mb(gateway, 0)[1], []
    with closing(open_audit_log(replace(cluster.ledger, prefix=f"/auditor-{passes}/"))) as log:
        for interval in range(count):
            entries: list[Entry] = [Begun(interval, b"token", time.time(), (1.0,) * DAY_RECORDS)]
            for number in range(passes):
                entries.append(SetFixed(interval, number, 0, b"", *sets, homes, cells=cells))
                entries += [Opened(interval, number, float(price)) for price in range(10)]
            began_at = time.monotonic()
            for entry in (*entries, Countersigned(interval, record.body)):
                log.append(log.newest(), [entry])
            times_ms.append(1e3 * (time.monotonic() - began_at))
        assert [page.record for page in log.read(0, count)] == [record.body] * count
    kept_gb = (compacted_mb(gateway, 0)[1] - before_mb) / count * kept_intervals(300.0) / 1e3
    print(
        f"  {absent:.0%} absent, {passes} passes: {np.median(times_ms):.0f} ms each; {kept_gb:.1f} GB in all"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=2_000_000)
    parser.add_argument("--generators", type=int, default=60)
    parser.add_argument("--days", type=int, default=14)
    arguments = parser.parse_args()
    samples = [sample(arguments.homes, arguments.generators) for _ in range(20)]
    print(f"a record: {len(samples[0].body):,} bytes, of which its header has {len(samples[0].header):,}")
    requests, post = [0], Gateway._post

    def measured(gateway: Gateway, url: str, body: bytes, timeout_s: float) -> object:
        requests.append(len(body))
        return post(gateway, url, body, timeout_s)

    def report_the_largest() -> None:
        print(f"  the largest request, as JSON: {max(requests) / 1e6:.2f} MB")
        requests.clear()

    with closing(Cluster(Path(tempfile.mkdtemp()))) as cluster, mock.patch.object(Gateway, "_post", measured):
        cluster.heal()
        gateway = Gateway(connect(cluster.ledger), cluster.ledger.endpoints[:1])
        head = play_days(cluster, gateway, samples, arguments.days)
        report_the_largest()
        with closing(open_reader(cluster.ledger)) as reader, timed("verify"):
            assert last(walk(reader)) == head
        cluster.kill(2)
        cluster.swap_disk(2, None)
        with timed("a member on an empty disk, until it serves"):
            cluster.heal()
        print("the auditor's log:")
        for absent, passes, count in (0.02, 1, 30), (0.25, 3, 5):
            log_intervals(cluster, gateway, arguments.homes, absent, passes, count)
            report_the_largest()


if __name__ == "__main__":
    main()
