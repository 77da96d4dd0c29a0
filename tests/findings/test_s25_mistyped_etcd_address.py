"""S25: a mistyped etcd address ended in a traceback."""

import pytest

from tests.findings.enrolled import hushgrid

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
