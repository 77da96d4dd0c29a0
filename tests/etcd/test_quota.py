"""A member warns before etcd's quota stops the ledger."""

from contextlib import closing
from itertools import count

import pytest
from msgspec.structs import replace

from hushgrid.ledger.gateway import Gateway, encoded, http_client
from hushgrid.ledger.location import open_reader
from hushgrid.system.config import load_table, write_table
from hushgrid_etcd.config import MemberConfig
from tests.ledger.support import ALL, Cluster, chain, contents, eventually, fill

MIB = 2**20


def set_quota(cluster: Cluster, mib: int) -> None:
    for number in ALL:
        file = cluster.folder / "config" / f"member-{number}" / "member.toml"
        write_table(file, replace(load_table(file, MemberConfig), quota_gib=mib / 1024))


@pytest.mark.processes
def test_a_member_warns_while_there_is_still_room_and_stops_once_the_quota_is_raised(tmp_path):
    with closing(Cluster(tmp_path / "etcd", tls=False)) as cluster, http_client(None) as client:
        set_quota(cluster, 64)
        cluster.heal()
        with closing(open_reader(cluster.ledger)) as reader:
            eventually(lambda: reader.reports() == [])
            gateway = Gateway(client, cluster.ledger.endpoints)
            ballast = ({"key": encoded(f"ballast/{at}"), "value": encoded(bytes(2**16))} for at in count())
            while int(gateway.call("maintenance/status", {}, within_s=60)["dbSize"]) < 0.82 * 64 * MIB:
                gateway.call("kv/put", next(ballast), within_s=60, attempt_s=60)
            eventually(lambda: "raise `quota_gib`" in str(reader.reports()))
        records = chain(3)
        fill(cluster.ledger, records)

        cluster.kill(*ALL)
        set_quota(cluster, 1024)
        cluster.heal()
        assert contents(cluster.ledger) == records
        with closing(open_reader(cluster.ledger)) as reader:
            eventually(lambda: reader.reports() == [])
