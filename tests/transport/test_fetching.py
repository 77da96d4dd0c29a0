"""A server is sent only the index, and fetches the rest."""

import dataclasses
import gc
import os
import time
from collections import deque
from functools import partial

import pytest

from hushgrid.fleet.directory import ConflictingDirectory, files
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.parts import hash_of
from hushgrid.fleet.directory.splitting import publish
from hushgrid.protocol.messages import NewDirectory, Ping
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.transport import fetching
from hushgrid.transport.directory_gate import DirectoryGate
from hushgrid.transport.fetching import ANSWER_BYTES, Fetcher
from hushgrid.transport.membership import FileMembership
from tests.transport.support import AUDITOR, COORDINATOR, HOST_2, config_of, next_version, provision_small


class Senders:
    """Each has some parts, or is silent. The frames between them and one fetcher wait until `run`."""

    def __init__(self, fetcher, **parts):
        self.fetcher, self.parts = fetcher, parts
        self.questions, self.answers, self.done = deque(), [], []

    def announce(self, name, hashes):
        self.fetcher.fetch(name, [*hashes], partial(self.ask, name), partial(self.done.append, name))

    def ask(self, sender, frame):
        self.questions.append((sender, frame))

    def run(self, copies=1):
        while self.questions:
            sender, frame = self.questions.popleft()
            if (parts := self.parts[getattr(sender, "role", sender)]) is not None:
                self.answers.append(fetching.encode(fetching.answer(fetching.decode(frame), parts.get)))
                for _ in range(copies):
                    self.fetcher.hear(sender, self.answers[-1], pytest.fail)


def some_parts(*sizes):
    return {hash_of(part): part for part in map(os.urandom, sizes)}


def later(monkeypatch, seconds):
    now = time.monotonic() + seconds
    monkeypatch.setattr(time, "monotonic", lambda: now)


@pytest.fixture
def made(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "MOST_BYTES_IN_ONE_FILE", 0)
    return provision_small(tmp_path, hosts=12, cell_hosts=4)


def without_agent(made, agent):
    """Returns the next directory, which no file has."""
    flat = next_version(made.directory)
    active = flat.fleet.active.copy()
    active[agent] = False
    return publish(
        dataclasses.replace(flat, fleet=dataclasses.replace(flat.fleet, active=active)),
        made.authority.key,
        made.published,
    )


@pytest.mark.parametrize("copies", [1, 2])
def test_parts_of_any_size_come_once_and_in_bounded_answers(copies):
    parts = some_parts(ANSWER_BYTES, 10, 3 * ANSWER_BYTES - 10, *[30_000] * 100, 5 * ANSWER_BYTES // 2)
    senders = Senders(Fetcher(lambda _: None), one=parts, other=parts)
    senders.announce("one", parts)
    senders.announce("other", parts)
    senders.run(copies)
    assert (senders.fetcher.parts, senders.done) == (parts, ["one", "other"])
    assert max(map(len, senders.answers)) < ANSWER_BYTES + 4096
    assert sum(map(len, senders.answers)) < 1.01 * sum(map(len, parts.values()))


def test_a_sender_that_is_silent_lacks_the_part_or_lies_gives_way_to_the_next(monkeypatch):
    parts = some_parts(2 * ANSWER_BYTES)
    false = dict.fromkeys(parts, bytes(3 * ANSWER_BYTES))
    senders = Senders(Fetcher(lambda _: None), silent=None, lacking={}, lying=false, honest=parts)
    for name in senders.parts:
        senders.announce(name, parts)
    senders.run()
    assert not senders.fetcher.parts
    later(monkeypatch, 2)
    senders.fetcher.tick()
    senders.run()
    assert (senders.fetcher.parts, senders.done) == (parts, ["lacking", "lying", "honest", "silent"])


def test_a_lost_question_is_asked_again_and_a_newer_index_keeps_what_has_come(monkeypatch):
    first, second = some_parts(50_000), some_parts(100)
    senders = Senders(Fetcher(lambda _: None), one=first)
    senders.announce("one", first | some_parts(100))
    senders.run()
    senders.parts["one"] = first | second
    senders.announce("one", first | second)
    senders.questions.clear()
    later(monkeypatch, 2)
    senders.fetcher.tick()
    senders.run()
    assert senders.fetcher.parts == first | second and len(senders.answers[-1]) < 1000


def test_a_server_fetches_only_the_changed_roll_and_then_sees_the_messages_in_order(made):
    auditor, newer, seen = FileMembership(config_of(made, AUDITOR)), without_agent(made, 7), []
    senders, before = Senders(auditor.fetcher, coordinator=newer.parts), auditor.fleet
    gate = DirectoryGate(auditor, senders.ask, lambda _, message: seen.append(message))
    sent = [NewDirectory(newer.announcement), Ping()]
    assert not Bundle.decode(newer.announcement).parts
    assert all(gate.holds_back(COORDINATOR, each) for each in sent) and not seen
    senders.run()
    assert seen == sent and not gate.holds_back(COORDINATOR, Ping())
    assert [len(fetching.decode(each).pieces) for each in senders.answers] == [1]
    auditor.adopt(newer.announcement)
    assert [n for n in before.cells if auditor.fleet.cell(n) is not before.cell(n)] == [before.cell_of(7)]
    assert auditor.exchange_key_of(7) == made.directory.exchange_key(7)


def test_a_long_fetch_holds_back_other_messages_only_for_a_second(made, monkeypatch):
    auditor, seen = FileMembership(config_of(made, AUDITOR)), []
    gate = DirectoryGate(auditor, lambda *_: None, lambda _, message: seen.append(message))
    announcement = without_agent(made, 7).announcement
    for message in (NewDirectory(announcement), Ping()):
        gate.holds_back(COORDINATOR, message)
    later(monkeypatch, 1)
    gate.tick()
    assert seen == [Ping()]
    with pytest.raises(Rejected, match="incomplete_directory"):
        auditor.adopt(announcement)


def test_another_index_with_the_same_version_is_a_conflict_and_nothing_is_fetched(made):
    auditor, other = FileMembership(config_of(made, AUDITOR)), without_agent(made, 8).announcement
    auditor.adopt(without_agent(made, 7).bundle().encode())
    assert not auditor.to_fetch(other)
    with pytest.raises(ConflictingDirectory):
        auditor.adopt(other)


@pytest.mark.slow
def test_a_change_writes_one_part_and_a_damaged_part_is_written_again(made, monkeypatch):
    def restarted():
        gc.collect()  # or it would share the last one's directory, and read no part
        return FileMembership(config)

    config, newer = config_of(made, COORDINATOR), without_agent(made, 7)
    folder = config.data_dir / files.PARTS_FOLDER
    restarted()
    before = {*folder.iterdir()}
    monkeypatch.setattr(files, "_LEAST_AGE_S", -1)
    restarted().adopt(newer.bundle().encode())
    (added,), (_removed,) = {*folder.iterdir()} - before, before - {*folder.iterdir()}
    assert restarted().fleet.version == 2
    added.write_bytes(added.read_bytes()[:-1])
    assert restarted().fleet.version == 1
    restarted().adopt(newer.bundle().encode())
    assert restarted().fleet.version == 2


def test_a_file_that_was_copied_without_its_parts_says_so(made):
    (made.folder / files.PARTS_FOLDER).rename(made.folder / "elsewhere")
    with pytest.raises(BadInput, match=r"copy the folder directory\.parts"):
        FileMembership(config_of(made, COORDINATOR))


def test_a_home_keeps_only_the_charter_and_its_roll_whatever_it_is_given(made):
    home, newer = FileMembership(config_of(made, HOST_2)), without_agent(made, 2)
    home.adopt(newer.bundle().encode())
    cell = home.fleet.cell_number
    assert home.signed == newer.for_hosts(cell) and home.fleet.digest == newer.fleet.cell(cell).digest
    with pytest.raises(Rejected):
        home.adopt(newer.for_hosts(1 + cell % 2))
