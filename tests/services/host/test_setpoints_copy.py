"""A cell keeps an encrypted copy of each host's setpoints, and returns it when the host has restarted."""

import os
import struct
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from hushgrid.fleet.names import Peer
from hushgrid.market.device_names import UNSTEERED
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.copies import Copies, copy_sizes
from hushgrid.protocol.device.setpoints_copy import SetpointsCopy
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import LEADER, play_until, sending_through, steady
from tests.services.host.one_street import GENERATOR, HOME, Street, restart_with


def copier(host: int = 0, first_gate_at: float = 0.0) -> SetpointsCopy:
    context = SimpleNamespace(entropy=os.urandom, wall=lambda: EPOCH)
    return SetpointsCopy(context, FixedMembership(None, host), Timetable(first_gate_at=first_gate_at))


def home_of(devices: int) -> Setpoints:
    zeros = np.zeros(devices, np.int32)
    rows = zeros, np.arange(devices, dtype=np.int32), zeros + 7.25, zeros, zeros > 0, zeros + np.nan
    return Setpoints(400_000, "ab" * 32, 80.0, tuple(f"battery-{n}" for n in range(devices)), *rows)


def test_neither_its_size_nor_its_bytes_tell_what_a_home_has():
    copies = [copier().sealed(home_of(devices), 1) for devices in (0, 1, 8, 8)]
    assert {len(copy) for copy in copies} == {1024} and len({*copies}) == 4
    assert not any(part in copy for copy in copies for part in (b"battery", struct.pack("<d", 7.25)))


@pytest.mark.parametrize("every", [1, 3])
def test_its_size_does_not_tell_that_devices_are_paused_or_silent(every):
    for devices in range(1, 33):
        steered = home_of(devices)
        names = [name + UNSTEERED * (place % every == 0) for place, name in enumerate(steered.names)]
        copy = copier().sealed(replace(steered, names=tuple(names)), 1)
        assert len(copy) == len(copier().sealed(steered, 1))
        opened = copier().opened(copy)
        assert [opened.names[device] for device in opened.device] == names


def test_only_its_own_host_opens_it_whole_and_on_the_same_chain():
    copy = copier().sealed(home_of(30), 1)
    assert copier().opened(copy).to_bytes() == home_of(30).to_bytes()
    assert copier(host=1).opened(copy) is None and copier(first_gate_at=300.0).opened(copy) is None
    assert not any(copier().opened(spoilt) for spoilt in (copy[:-1], copy[:5], copy[:20] + b"?" + copy[20:]))


def test_a_cell_keeps_no_more_than_a_host_of_that_size_needs():
    copies = Copies()
    copies.keep(0, b"small", 1)
    copies.keep(0, bytes(copy_sizes(1)[-1] + 1), 1)
    copies.note_link(0)
    assert copies.to_return(0) == b"small"
    assert copier().sealed(home_of(500), 1) == b""


def test_an_older_copy_that_a_cell_returns_sends_no_device_back(monkeypatch):
    copies = []

    def send(world, peer, message):
        if isinstance(message, m.Summon) and message.copy:
            copies.append(message.copy)
            message = type(message)(message.next_interval, message.nonce, message.spell, copy=copies[0])
        world.send([peer], message)

    street = Street(monkeypatch, wrap=sending_through(LEADER, send))
    street.play_through(0)
    restart_with(street, street.disk.entries)
    street.load_kw = 3.0
    street.play_through(1)
    street.run_short()
    before = restart_with(street, {})
    street.play_through(2)
    assert len({*copies}) == 2
    assert {street.told_kw(GENERATOR, each)["unit"] for each in street.acts[before:]} == {-36}
    assert street.acts[-1].select(street.acts[-1].agent == HOME).expired.all()


@pytest.mark.parametrize("homes", [40, 400])
def test_a_large_host_sends_its_copy_only_after_it_has_said_that_it_acted(homes):
    said = []

    def send(world, peer, message):
        if isinstance(message, m.Acted):
            said.append(bool(message.copy))
        world.send([peer], message)

    host = Peer("host", 0)
    cluster = cluster_for(
        steady(homes, 2), timetable=Timetable(20.0, EPOCH + 1, 10.0, 2), wrap=sending_through(host, send)
    )
    play_until(cluster, 10)
    assert said == ([True] if homes == 40 else [False, True])

    cluster.kill(host, down_s=0.1)
    cluster.disks[host].become({})
    play_until(cluster, 20)
    first, *later = (act.setpoints for act in cluster.acts if act.host == 0)
    assert later and all(
        replace(each, acted_at=first.acted_at).to_bytes() == first.to_bytes() for each in later
    )


def test_its_size_does_not_tell_that_a_home_has_many_devices():
    assert len(copier().sealed(home_of(16), 1)) == len(copier().sealed(home_of(1), 1))


def test_the_count_of_choices_comes_back_and_does_not_show_in_the_size():
    plain, counted = (copier().sealed(replace(home_of(8), choices_saved=saved), 1) for saved in (0, 70_000))
    assert [copier().opened(each).choices_saved for each in (plain, counted)] == [0, 70_000]
    assert len(plain) == len(counted) and copier().opened(counted).names == home_of(8).names
