"""Only an etcd whose files the supervisor knows is let near a disk."""

import pytest

from hushgrid.system.errors import BadInput
from hushgrid_etcd.config import Address, MemberConfig
from hushgrid_etcd.process import PROGRAM_VARIABLE, find_etcd
from hushgrid_etcd.supervisor import Supervisor


@pytest.fixture
def program(tmp_path, monkeypatch):
    file = tmp_path / "etcd"
    file.touch(0o700)
    monkeypatch.setenv(PROGRAM_VARIABLE, str(file))
    return file


def test_a_missing_etcd_says_what_to_install(monkeypatch):
    monkeypatch.setenv(PROGRAM_VARIABLE, "/no/such/etcd")
    with pytest.raises(BadInput, match="etcd-server"):
        find_etcd()


@pytest.mark.processes
@pytest.mark.parametrize("version", ["3.4.23", "3.4.37", "3.5.3", "3.5.16", "3.5.21"])
def test_any_patch_of_the_known_series_will_do(program, version):
    program.write_text(f"#!/bin/sh\necho etcd Version: {version}")
    assert find_etcd() == str(program)


@pytest.mark.processes
@pytest.mark.parametrize(
    ("script", "complaint"),
    [
        ("#!/bin/sh\necho etcd Version: 3.6.17", "is etcd 3.6.17"),
        ("#!/bin/sh\necho etcd Version: 3.7.0", "is etcd 3.7.0"),
        ("#!/bin/sh\necho etcd Version: 3.5.0", "is etcd 3.5.0, which can lose writes"),
        ("#!/bin/sh\necho etcd Version: 3.5.0-rc.1", "is etcd 3.5.0-rc.1, which can lose writes"),
        ("#!/bin/sh\necho etcd Version: 3.5.1", "is etcd 3.5.1, which can lose writes"),
        ("#!/bin/sh\necho etcd Version: 3.5.2", "is etcd 3.5.2, which can lose writes"),
        ("#!/bin/sh\necho etcd Version: 3.3.25", "is etcd 3.3.25"),
        ("#!/bin/sh\necho etcd Version: 3.40.0", "is etcd 3.40.0"),
        ("#!/bin/sh\necho etcdctl version: 3.4.23", "does not say that it is etcd"),
        ("#!/bin/sh\nexit 1", "can't learn the version"),
        ("built for another machine", "can't learn the version"),
    ],
)
def test_any_other_program_is_refused_before_the_disk_is_touched(program, tmp_path, script, complaint):
    program.write_text(script)
    config = MemberConfig(0, tuple(map(Address, "abc")), tmp_path / "disk")
    with pytest.raises(BadInput, match=f"{complaint}.*install etcd 3.4"):
        Supervisor(config)
    assert not config.data_dir.exists()
