"""An auditor that began on SQLite gets replicas, by the runbook's steps."""

import re
import shutil
from contextlib import closing

import pytest

from hushgrid.ledger.audit.location import open_audit_log, open_audit_reader
from hushgrid.ledger.location import LedgerConfig
from hushgrid.protocol.auditor.log import Begun, ChainEnd
from hushgrid.protocol.ledger import Conflict
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid, output_of
from tests.ledger.support import Cluster
from tests.support import free_port


def pages(config):
    with closing(open_audit_reader(config)) as reader:
        return reader.read(0, 1000)


def write(config, intervals, token=b"old"):
    with closing(open_audit_log(config)) as log:
        for interval in intervals:
            log.append(log.newest(), [Begun(interval, token, 0.0)], ChainEnd(term=interval))


def copy(old, new):
    with closing(open_audit_reader(old)) as reader, closing(open_audit_log(new)) as log:
        return log.continue_from(reader), log.newest()


def test_a_copy_that_was_cut_short_carries_on_and_serves_only_later_gates(tmp_path):
    old, new = (LedgerConfig(path=tmp_path / name) for name in ("old.db", "new.db"))
    write(old, range(3, 40))
    _, before = copy(old, new)
    write(old, range(40, 80))
    copied, after = copy(old, new)
    assert (copied, after.end.term) == (40, 79) and pages(new) == pages(old)
    assert after.created_at > before.created_at
    assert copy(old, new)[0] == 0


def test_a_log_that_has_served_is_never_written_over(tmp_path):
    old, new = (LedgerConfig(path=tmp_path / name) for name in ("old.db", "new.db"))
    write(old, range(5))
    write(new, [3], token=b"new")
    with pytest.raises(Conflict, match="an interval 3 of its own"):
        copy(old, new)
    assert [page.begun.token for page in pages(new)] == [b"new"]


@pytest.mark.processes(minutes=2)
def test_the_market_goes_on_at_a_second_replica_with_the_whole_log(tmp_path):
    with closing(Cluster(tmp_path / "etcd")) as cluster, Enrolled(tmp_path, 1, "--period-s", 3) as enrolled:
        config, old = enrolled.machine(AUDITOR) / "node.toml", enrolled.config(AUDITOR).log
        move = "ledger", "move-log", old.path, "--into", config
        enrolled.start()
        for _ in range(2):  # so that the log has a finished interval before its newest
            enrolled.await_fresh(10)
        assert "move it to etcd" in hushgrid("enroll", enrolled.grid, "auditor", "--address=127.0.0.1:1")[1]
        assert "[log] is not on etcd yet" in hushgrid(*move)[1]

        enrolled.terminate(AUDITOR)
        members = " ".join(f"--auditor-etcd={url}" for url in cluster.ledger.endpoints)
        printed = enrolled.enroll(f"chain {members} --auditor-etcd-ca={cluster.ledger.ca_file}")
        for file in cluster.etcd.member_files:
            shutil.copy(enrolled.grid / "auditors.crt", file.parent)
        cluster.heal()
        [table] = re.findall(r"Under \[log\].*\n((?:    .*\n)+)", printed)
        config.write_text(re.sub(r"(?<=\[log\]\n)(.+\n)+", table, config.read_text()))
        enrolled.copy("ledger-client.pem", AUDITOR)
        enrolled.copy("directory.signed", AUDITOR)
        history = pages(old)
        assert f"Copied {len(history)} intervals" in output_of(*move)
        enrolled.start(AUDITOR)
        enrolled.await_fresh(10)

        enrolled.enroll(f"auditor --address 127.0.0.1:{free_port()}")
        enrolled.start(*enrolled.hand_out())
        enrolled.copy("directory.signed", COORDINATOR)
        enrolled.stop(AUDITOR)
        enrolled.await_fresh(10)
        moved = pages(enrolled.config("auditor-1").log)
        assert moved[: len(history) - 1] == history[:-1] and len(moved) > len(history) > 1
