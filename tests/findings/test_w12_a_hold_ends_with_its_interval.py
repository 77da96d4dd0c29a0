"""W12: a hold at the deadline renewed a real device's command for a whole period from then."""

import time
from unittest import mock

import numpy as np
import pytest

from hushgrid.devices.household import GRACE_S
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import NO_TERMS
from hushgrid.services.home.config import load_home
from hushgrid.services.home.home import _Home

AGENT = np.zeros(1, np.int32)


@pytest.mark.parametrize("record_hash", [None, "of a stale record"])
def test_a_command_that_is_renewed_at_the_deadline_lapses_just_after_its_interval(tmp_path, record_hash):
    gate_at = round(time.time()) - 242
    (tmp_path / "node.toml").write_text(f"number = 0\n[timetable]\nfirst_gate_at = {gate_at}\n")
    battery = "[devices.battery]\ncapacity_kwh = 10\nmax_kw = 5"
    (tmp_path / "home.toml").write_text(f'host = "node.toml"\n[mqtt]\n{battery}\n')
    config = load_home(tmp_path / "home.toml")
    fleet = mock.Mock(limits=(-100, 1000), rating_of=np.full(1, 99.0).take, terms_at=lambda _: NO_TERMS)
    home = _Home(config, mock.Mock(now=time.monotonic, wall=time.time, **{"membership.fleet": fleet}), print)
    home.host = mock.Mock(**{"device.clock.own": time.time, "device.clock.latest_own": time.time})
    home.host.newest_record = None, None
    port = config.devices[0].port
    port.report("power_kw", 0.0)
    port.report("soc_percent", 80.0)

    home.bids(0, AGENT)
    columns = np.array([-5.0]), AGENT + 1, AGENT > 0, np.ones(1)
    home.act(Setpoints(0, record_hash, 80.0, ("battery",), AGENT, AGENT, *columns))
    assert port.command[:2] == (-5, True)
    assert port.command.valid_until == pytest.approx(gate_at + 300 + GRACE_S, abs=2)
