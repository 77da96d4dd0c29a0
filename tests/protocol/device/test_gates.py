"""A host freezes its bids at each gate by its own clock, and one seal never covers two different bids."""

from collections import defaultdict
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.units import Index
from hushgrid.protocol import messages as m
from hushgrid.protocol.timeouts import CLOCK_SLACK_S
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.protocol.device.support import FIRST_GATE_S, HOST, LEADER, Stopped

PERIOD_S = 40.0
GATES_S = [FIRST_GATE_S + interval * PERIOD_S for interval in range(3)]


@pytest.fixture
def play(monkeypatch: pytest.MonkeyPatch) -> "Callable[..., Witnessed]":
    def play(**options: object) -> Witnessed:
        host = Witnessed(m.Acted, intervals=len(GATES_S), period_s=PERIOD_S, **options)
        host.play_until(lambda: any(acted.next_interval for acted in host.all(m.Acted)))
        host.read_at = defaultdict(list)
        read = VirtualEquipment.bids

        def witnessed(equipment: VirtualEquipment, interval: int, agents: Index) -> Bids:
            if equipment.host == HOST.number:
                host.read_at[interval].append(host.cluster.network.now)
            return read(equipment, interval, agents)

        monkeypatch.setattr(VirtualEquipment, "bids", witnessed)
        return host

    return play


class Witnessed(Stopped):
    """It has followed the first record."""

    read_at: dict[int, list[float]]
    """By interval: when the host asked its equipment for bids."""

    def answer_to_the_second_gate(self) -> str:
        return self.answer_to_a_pass(replace(self.announces[0], interval=1, pass_id=len(self.entries)))

    def lose_the_leader(self) -> None:
        self.cluster.kill(LEADER, down_s=1000)


def at(time_s: float) -> object:
    return pytest.approx([time_s], abs=0.05)


def test_bids_are_frozen_and_saved_at_the_gate_however_late_the_announcement(play) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] + 25)
    assert ("bids", 1) in host.cluster.disks[HOST].synced
    assert host.answer_to_the_second_gate() == "joined"
    assert host.read_at[1] == at(GATES_S[1])


@pytest.mark.parametrize(
    ("early_s", "answer"), [(CLOCK_SLACK_S + 1, "gate_not_closed"), (CLOCK_SLACK_S - 1, "joined")]
)
def test_an_announcement_may_be_early_only_by_as_much_as_honest_clocks_differ(play, early_s, answer) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] - early_s)
    assert host.answer_to_the_second_gate() == answer
    host.play_to(GATES_S[1] + 1)
    assert host.read_at[1] == at(GATES_S[1] - early_s * (answer == "joined"))


@pytest.mark.parametrize("lie_s", [-3600.0, -20.0, 20.0, 3600.0])
def test_what_the_operator_says_of_the_time_does_not_move_a_gate(play, lie_s) -> None:
    def lie_after_the_first_record(_: Peer, message: m.Message) -> m.Message | None:
        if isinstance(message, m.Commit) and host and message.records:
            return replace(message, clock=message.clock + lie_s)
        return None if isinstance(message, m.Begin) and message.announce.interval == 2 else message

    host = None
    host = play(tamper=lie_after_the_first_record)
    host.play_to(GATES_S[2] - 0.1)
    assert host.all(m.Acted)[-1].next_interval == 2
    host.read_at.clear()  # it may have read its limits, to hold
    host.play_to(GATES_S[2] + 1)
    assert host.read_at[2] == at(GATES_S[2])


@pytest.mark.parametrize("lie_s", [-11.0, 11.0])
def test_nor_does_lying_from_the_start_and_then_holding_the_records_back(play, lie_s) -> None:
    def lie(_: Peer, message: m.Message) -> m.Message:
        return replace(message, clock=message.clock + lie_s) if isinstance(message, m.Commit) else message

    host = play(tamper=lie)
    host.lose_the_leader()
    assert host.answer_to_the_second_gate() == "gate_not_closed"
    host.play_to(GATES_S[2] + 5)
    assert [host.read_at[1][:1], host.read_at[2]] == [at(GATES_S[1]), at(GATES_S[2])]
    assert host.answer_to_the_second_gate() == "missed_the_gate"


@pytest.mark.parametrize("jump_s", [-3600.0, -20.0, 20.0, 3600.0])
def test_nor_does_a_jump_of_the_hosts_own_clock(play, jump_s) -> None:
    host = play()
    host.cluster.clock_offsets_s[HOST] = jump_s
    host.play_to(GATES_S[2] + 3)
    assert [host.read_at[1], host.read_at[2]] == [at(GATES_S[1]), at(GATES_S[2])]
    assert [len(record.left_out) for record in host.cluster.ledger.records] == [0, 0, 0]


def test_bids_are_not_read_late_because_other_jobs_were_queued_first(play) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] - 1)
    host.cluster.network.processes[HOST]._worker_free_at = GATES_S[1] + 20
    host.play_to(GATES_S[1] + 21)
    assert host.answer_to_the_second_gate() == "missed_the_gate"
    assert not host.read_at[1]


def test_an_old_record_is_not_fresh_because_the_operator_says_that_it_is_early(play) -> None:
    held = []

    def hold_back(_: Peer, message: m.Message) -> m.Message | None:
        if not (isinstance(message, m.Commit) and host and message.records):
            return message
        held.append(message)
        return None

    host = None
    host = play(tamper=hold_back)
    host.play_until(lambda: held)
    host.lose_the_leader()
    host.play_for(5 * PERIOD_S)
    host.answer_to(replace(held[0], uptime_s=host.cluster.network.now), m.Acted)
    acts = [act.setpoints for act in host.cluster.acts if act.host == HOST.number]
    assert not [each for each in acts if each.interval == 1 and not each.stale_for.all()]


def test_no_gate_closes_after_the_last_interval(play) -> None:
    host = play()
    host.play_to(GATES_S[-1] + PERIOD_S + 1)
    assert sorted(host.read_at) == [1, 2]


def test_a_host_that_restarts_after_a_gate_joins_with_the_bids_that_it_saved(play) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] + 1)
    host.restart()
    assert host.answer_to_the_second_gate() == "joined"
    assert host.read_at[1] == at(GATES_S[1])


def test_a_host_that_has_lost_the_bids_of_a_gate_puts_no_others_under_its_seals(play) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] + 1)
    del host.cluster.disks[HOST].synced["bids", 1]
    host.restart()
    assert host.answer_to_the_second_gate() == "missed_the_gate"
    assert host.read_at[1] == at(GATES_S[1])


@pytest.mark.parametrize(("back_s", "answer"), [(-1.0, "joined"), (1.0, "missed_the_gate")])
def test_a_host_that_was_down_at_a_gate_waits_for_the_next(play, caplog, back_s, answer) -> None:
    host = play()
    host.lose_the_leader()
    host.play_to(GATES_S[1] - 5)
    host.cluster.kill(HOST, down_s=5 + back_s)
    host.play_to(GATES_S[1] + 2)
    assert host.answer_to_the_second_gate() == answer
    host.play_for(0.1)
    assert not [entry.message for entry in caplog.records if entry.levelname == "ERROR"]
