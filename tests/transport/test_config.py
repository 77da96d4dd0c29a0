from pathlib import Path

import pytest

from hushgrid.market.timetable import Timetable
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import Limits, load_config, write_config
from tests.authority.enrolled import hushgrid


def test_a_config_comes_back_with_its_paths_anchored_at_its_file(tmp_path):
    same = {"timetable": Timetable(None, 5.0, 9.0, 3), "keep_intervals": None, "limits": Limits(silence_s=20)}
    path = tmp_path / "node.toml"
    write_config(path, HostConfig(number=0, data_dir=Path("/srv/data"), bids=Path("in"), **same))
    assert load_config(path, HostConfig) == HostConfig(
        number=0,
        keys=tmp_path,
        directory=tmp_path / "directory.signed",
        data_dir=Path("/srv/data"),
        bids=tmp_path / "in",
        source=path,
        **same,
    )


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("", "`number`"),
        ("number = -1", "`number`"),
        ("number = 1\nlisen = 'x:1'", "`lisen`"),
        ("number = 1\nlisten = 'x:99999'", "`listen`"),
        ("number = 1\ndata_dir = 5", "`data_dir`"),
        ("number = 1\n[dial]\nhots-1 = 'x:1'", "`dial.hots-1`"),
        ("number = 1\n[timetable]\nperiod_s = nan", "`timetable.period_s`"),
        ("number = 1\n[timetable]\ndeadline_s = 'soon'", "`timetable.deadline_s`"),
        ("number = 1\n[limits]\nhandshakes = 0", "`limits.handshakes`"),
        ("number = 1\nlisten = ", "line 2"),
    ],
)
def test_a_malformed_config_names_its_file_and_key(tmp_path, text, named):
    (path := tmp_path / "node.toml").write_text(f"{text}\n")
    with pytest.raises(BadInput) as refusal:
        load_config(path, HostConfig)
    assert str(path) in str(refusal.value) and named in str(refusal.value)


def test_a_setting_that_has_gone_is_refused_with_its_upgrade_step(tmp_path):
    (path := tmp_path / "node.toml").write_text(
        "number = 0\n[ledger]\npath = 'l.db'\n[tuning]\nspread_s = 8.0\n"
    )
    with pytest.raises(BadInput, match=r"node\.toml: `spread_s` is no longer a setting.*Delete its line"):
        load_config(path, CoordinatorConfig)


MISSHAPEN = ["127.0.0.1:2379x", "127.0.0.1:99999", ":2379", "[::1:2379", "a b:1", "a..b:1", "a:1,b:1", ""]
NO_SUCH_NUMBER = ["127.0.0.256:2379", "127.0.0.01:2379", "[::1::2]:2379"]


@pytest.mark.parametrize("address", MISSHAPEN + NO_SUCH_NUMBER)
def test_a_mistyped_etcd_address_is_bad_input(tmp_path, address):
    config = tmp_path / "node.toml"
    config.write_text(f'number = 0\n[ledger]\nkind = "etcd"\nendpoints = ["http://{address}"]\n')
    init = "init", tmp_path / "grid", "--ledger", "etcd", "--etcd", f"http://{address}"
    for words in (["ledger", "verify", config], ["coordinator", config], ["status", config], init):
        code, printed = hushgrid(*words)
        assert code == 2 and f"'http://{address}' in `endpoints`" in printed, printed
