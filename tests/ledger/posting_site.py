"""A deployment's posts, with no process running. Its commands, keys, directories and disks are real."""

import shutil
import time
from pathlib import Path

from hushgrid.ledger.location import open_ledger
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts, note_an_upgrade
from hushgrid.ledger.signer import Signer
from hushgrid.market.controls import Posted, Span
from hushgrid.market.posts import Post
from hushgrid.services.auditor.kept_posts import KeptPosts
from hushgrid.services.coordinator.checked_store import CheckedStore
from hushgrid.transport.deposits import Deposits
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, output_of

DIRECTORY, KEYS = ["directory.signed"], ["node.key", "node.crt"]


class PostingSite(Enrolled):
    """Each step starts its nodes afresh from their disks, so nothing survives in memory."""

    def __init__(self, folder: Path, monkeypatch, *options: object) -> None:
        super().__init__(
            folder, 1, "--first-gate-at", int(time.time()) + 3600, "--limit-kw", 100, *options, island=False
        )
        self.auditor_is_up = True
        monkeypatch.setattr(Deposits, "answers_to", lambda _, frame, within_s: self._answers_to(frame))

    def _answers_to(self, frame: bytes) -> list[bytes]:
        config = self.config(AUDITOR)
        return [KeptPosts(config, Signer.from_files(config)).take(frame)] if self.auditor_is_up else []

    def store(self, name: str = COORDINATOR) -> CheckedStore:
        config = self.config(name)
        note_an_upgrade(config)
        return CheckedStore(config, open_notices(config.ledger), Signer.from_files(config))

    def post(self, post: Post, name: str = COORDINATOR) -> None:
        posts: Posts = self.store(name).posts
        posts.add(lambda _: post)
        assert posts.deposit(1.0) == self.auditor_is_up

    def post_price(self, price: float, first: int = 0, end: int = 99) -> None:
        self.post(Post(prices=(Span(first, end, float(price)),)))

    def at_a_gate(self) -> Posted:
        """Returns what the leader reads, once it has run for a moment."""
        store = self.store()
        store.posts.keep()
        posted = Posted.from_bytes(store.notice("grid"))
        store.posts.keep()
        return posted

    def hand(self, *steps: list[str]) -> None:
        """Copies these files to the coordinator, which tends its posts after each step."""
        for files in steps:
            for file in files:
                self.copy(file)
            self.store().posts.keep()
        self.copy("directory.signed", AUDITOR)

    def change_key(self, renew: str = "--new-key", revoke: str = "", steps=(KEYS, DIRECTORY)) -> str:
        self.enroll(f"renew {COORDINATOR} {renew}")
        printed = self.enroll(f"revoke {COORDINATOR} --superseded {revoke}")
        self.hand(*steps)
        return printed

    def revoke_as_stolen(self) -> None:
        """The coordinator is stopped meanwhile, and starts with its new key."""
        self.enroll(f"revoke {COORDINATOR}")
        self.enroll(f"renew {COORDINATOR} --new-key")
        self.hand(DIRECTORY + KEYS)

    def lose_disk(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.machine(name) / "data", ignore_errors=True)

    def back_up(self) -> Path:
        ledger = open_ledger(self.config(COORDINATOR).ledger, 0)
        ledger.lead()
        ledger.close()
        out = self.grid.with_name(f"{time.monotonic_ns()}.db")
        output_of("ledger", "backup", self.machine(COORDINATOR) / "node.toml", "--out", out)
        return out

    def restore(self, backup: Path) -> str:
        return output_of("ledger", "restore", backup, "--into", self.machine(COORDINATOR) / "node.toml")
