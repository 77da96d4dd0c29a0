"""docs/walkthrough.md does what it says."""

import json
import re
import sys
from pathlib import Path

import pytest

from hushgrid.protocol.device.frozen import Frozen
from hushgrid.services.host.journal import FileJournal
from tests.cli.support import committed_kw
from tests.walkthrough import run_page

HOME_AGENT = 201


@pytest.mark.processes
def test_a_home_joins_a_running_cluster_and_its_devices_follow_a_committed_setpoint(tmp_path):
    output = run_page(folder := tmp_path / "walk", Path(sys.prefix))

    followed = re.search(r"battery follows (\S+) kW, charger follows (\S+) A", output)
    battery_kw, charger_kw = float(followed[1]), float(followed[2]) * 0.23
    assert 0 < battery_kw <= 5 and 0 < charger_kw < 7.37

    journal = FileJournal(folder / "home/data/journal", None)
    records = [json.loads(line) for line in (folder / "ledger.jsonl").read_text().splitlines()]
    fresh = [record for record in records if record["status"] == "fresh"]
    assert fresh[0]["homes_enrolled"] == 200
    batteries_kw, cars_kw = [], []
    is_its_first = True
    for record in fresh:
        assert record["price"] == pytest.approx(60 + 0.15 * record["homes_kw"], rel=0.005)
        if record["homes_enrolled"] == 201 and HOME_AGENT not in record["left_out"]:
            bids = Frozen.from_bytes(record["interval"], journal.load("bids", record["interval"])).whole
            total_kw = 0.95 * (record["homes"] - 1)
            for device, steered_kw in (("battery", batteries_kw), ("car", cars_kw)):
                if device in bids.names:
                    steered_kw.append(committed_kw(bids, record, device))
                    total_kw += steered_kw[-1]
                else:  # the home started just before this gate, and had no reading yet
                    assert is_its_first
                    total_kw += committed_kw(bids, record, f"{device} (unsteered)")
            assert record["homes_kw"] == pytest.approx(total_kw, abs=0.2)
            is_its_first = False
    assert any(abs(battery_kw - committed) < 0.001 for committed in batteries_kw)
    assert any(-1e-9 <= charger_kw - committed < 0.024 for committed in cars_kw)  # up to 0.1 A more

    assert re.search(r"to \w+-\d: .*masked sum", output) and re.search(r"to coordinator-\d: .*proof", output)
    ports = map(int, re.findall(r"^LISTEN .*?:(\d+) ", output, re.MULTILINE))
    assert sorted(port % 100 for port in ports) == [70, 90]
    assert "Traceback" not in "".join(log.read_text() for log in folder.glob("logs/*"))
