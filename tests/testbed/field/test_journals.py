"""The file in which an emulator's homes keep their journals."""

import asyncio
import os
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
from greenlet import greenlet

from hushgrid.services.host.journal_entry import Damaged
from hushgrid_testbed.field.journals import Crashed, HomeJournal, Journals, SharedDisk


@pytest.fixture
def loop() -> Iterator[asyncio.AbstractEventLoop]:
    with closing(asyncio.new_event_loop()) as loop:
        yield loop


def work(loop: asyncio.AbstractEventLoop, *jobs: Callable[[], None]) -> None:
    workers = [greenlet(job) for job in jobs]
    for worker in workers:
        loop.call_soon(worker.switch)
    while not all(worker.dead for worker in workers):
        loop.run_until_complete(asyncio.sleep(0.001))


def filled(path: Path, loop: asyncio.AbstractEventLoop, homes: range) -> None:
    with closing(SharedDisk(path, loop)) as disk:
        work(loop, *(partial(disk.save, home, [("bids", 7, b"of home %d" % home)]) for home in homes))


def test_homes_share_one_sync_and_none_goes_on_before_it(
    tmp_path: Path, loop: asyncio.AbstractEventLoop, monkeypatch: pytest.MonkeyPatch
) -> None:
    events, write = [], os.pwritev

    def watched(file: int, data: list[bytes], at: int, flags: int) -> int:
        written = write(file, data, at, flags)
        events.append("synced" if flags & os.RWF_DSYNC else "only written")
        return written

    def save(home: int) -> None:
        HomeJournal(disk, home).save("record", 0, b"x")
        events.append(home)

    monkeypatch.setattr(os, "pwritev", watched)
    with closing(SharedDisk(tmp_path / "journals", loop)) as disk:
        work(loop, *(partial(save, home) for home in range(3)))
    assert events == ["synced", 0, 1, 2]


def test_a_home_that_crashes_in_a_save_does_nothing_more(
    tmp_path: Path, loop: asyncio.AbstractEventLoop
) -> None:
    def job() -> None:
        with suppress(Crashed):
            journal.save("record", 0, b"x")
            journal.save("setpoints", 0, b"y")

    with closing(SharedDisk(tmp_path / "journals", loop)) as disk:
        journal = HomeJournal(disk, 4)
        work(loop, job, lambda: setattr(journal, "crashed", True))
        assert (disk.intervals(4, "record"), disk.intervals(4, "setpoints")) == ([0], [])


def test_an_entry_that_was_cut_short_is_written_over(tmp_path: Path, loop: asyncio.AbstractEventLoop) -> None:
    path = tmp_path / "journals"
    filled(path, loop, range(2))
    path.write_bytes(path.read_bytes()[:-3])
    filled(path, loop, range(2, 3))
    with closing(Journals(path)) as journals:
        journals.catch_up()
        assert [journals.load(home, "bids", 7) for home in range(3)] == [b"of home 0", None, b"of home 2"]


def test_a_wrong_byte_costs_one_entry_and_is_never_believed(
    tmp_path: Path, loop: asyncio.AbstractEventLoop
) -> None:
    path = tmp_path / "journals"
    filled(path, loop, range(3))
    whole = path.read_bytes()
    for at in range(len(whole)):
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        found = []
        with closing(Journals(path)) as journals:
            journals.catch_up()
            for home in range(3):
                with suppress(Damaged):
                    found += filter(None, [journals.load(home, "bids", 7)])
        assert found == [b"of home %d" % home for home in range(3) if home != 3 * at // len(whole)]
