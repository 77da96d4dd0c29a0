"""How the members' accounts are stored, and how they survive the loss of the authority's disk.

Each is a row of the register. What a command does to them is also encrypted, with a key that only the
authority has, and noted in the directory's index. So the nodes keep the newest changes, and a register that
was restored from a backup can play them again.
"""

import json
import secrets
import time
import zlib
from collections.abc import Callable, Iterable, Mapping

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hushgrid.authority.notes import AccountsChange
from hushgrid.authority.storage import Store
from hushgrid.fleet.authority import Authority
from hushgrid.market.controls import checked, with_checksum

Changes = tuple[AccountsChange, ...]
_Rows = dict[str, tuple[bytes | None, bytes]]
"""By key: an account before a change, unless it is new, and after it."""
Merge = Callable[[bytes, bytes | None, bytes, bool], bytes]

MOST_NOTED_BYTES = 1 << 16
"""Every version of the index has them, and in a fleet of one cell that goes to every host."""
_NONCE_BYTES = 12


class AccountRows:
    def __init__(self, store: Store, authority: Authority) -> None:
        self._store = store
        self._authority = authority
        self._unnoted: _Rows = {}

    @property
    def changed(self) -> bool:
        return bool(self._unnoted)

    @property
    def changed_keys(self) -> set[str]:
        """Returns those of the accounts that have changed since the directory was last signed."""
        return set(self._unnoted)

    def all(self) -> dict[str, bytes]:
        """Returns them by key, in the order in which they were first entered."""
        return self._checked("select * from accounts order by rowid")

    def with_keys(self, keys: Iterable[str]) -> dict[str, bytes]:
        sql = "select * from accounts where key in (select value from json_each(?))"
        return self._checked(sql, json.dumps([*keys]))

    def put(self, rows: Mapping[str, bytes]) -> None:
        before = self.with_keys(rows)
        rows = {key: row for key, row in rows.items() if row != before.get(key)}
        for key, row in rows.items():
            self._unnoted[key] = self._unnoted[key][0] if key in self._unnoted else before.get(key), row
        self.put_unnoted(rows)

    def put_unnoted(self, rows: Mapping[str, bytes | None]) -> None:
        """Makes a change that a restore may forget. None deletes a row."""
        self._store.for_each(
            "insert into accounts values(?1, ?2) on conflict do update set account = ?2",
            ((key, with_checksum(row)) for key, row in rows.items() if row),
        )
        self._store.for_each("delete from accounts where key = ?", ((key,) for key in rows if not rows[key]))

    def noted_after(self, changes: Changes) -> Changes:
        """Adds what has been put since the last call, and drops the oldest changes that no longer fit."""
        if not self._unnoted:
            return changes
        nonce, packed = (
            secrets.token_bytes(_NONCE_BYTES),
            zlib.compress(msgspec.msgpack.encode(self._unnoted)),
        )
        encrypted = (
            nonce + self._cipher.encrypt(nonce, packed, None) if len(packed) <= MOST_NOTED_BYTES else b""
        )
        changes += (AccountsChange(_last_number(changes) + 1, time.time(), encrypted),)
        while len(changes) > 1 and len(msgspec.msgpack.encode(changes)) > MOST_NOTED_BYTES:
            changes = changes[1:]
        self._unnoted = {}
        return changes

    def catch_up(self, own: Changes, held: Changes, own_until: float, merged: Merge) -> float | None:
        """Goes from the changes that this register had noted by `own_until` to those that the nodes hold.

        Returns the time from which some change is lost, or None if none is. One of its own is lost if the
        nodes have gone on without it, since the homes that it names may be other homes there.
        """
        dropped = [each for each in own if each not in held and each.number >= _first_number(held)]
        missed = [each for each in held if each not in own and each.number >= _first_number(own)]
        for change in reversed(dropped):
            self.put_unnoted({key: before for key, (before, _) in self._opened(change).items()})
        has_a_gap = _first_number(held) > _last_number(own) + 1
        lacks_some = has_a_gap
        whole = set() if has_a_gap else self.known_whole()
        for change in missed:
            rows = self._opened(change)
            here = self.with_keys(rows)
            self.put_unnoted(
                {
                    key: merged(here[key], before, after, lacks_some) if key in here else after
                    for key, (before, after) in rows.items()
                }
            )
            lacks_some = lacks_some or not change.encrypted
            whole = whole.union(rows) if change.encrypted else set()
        lost_at = [each.made_at for each in dropped] + [each.made_at for each in missed if not each.encrypted]
        if has_a_gap:
            lost_at.append(own_until)
        self._store.note("whole_accounts", None if dropped else msgspec.msgpack.encode(whole))
        return min(lost_at, default=None)

    def known_whole(self) -> set[str]:
        """While changes are lost, returns the keys of the accounts that a later change has brought back."""
        noted = self._store.fact("accounts_lack_from") and self._store.fact("whole_accounts")
        return msgspec.msgpack.decode(noted, type=set[str]) if noted else set()

    @property
    def _cipher(self) -> AESGCM:
        return AESGCM(self._authority.derived_key(b"changes of accounts 1").private_bytes_raw())

    def _opened(self, change: AccountsChange) -> _Rows:
        if not (encrypted := change.encrypted):
            return {}
        packed = self._cipher.decrypt(encrypted[:_NONCE_BYTES], encrypted[_NONCE_BYTES:], None)
        return msgspec.msgpack.decode(zlib.decompress(packed), type=_Rows)

    def _checked(self, sql: str, *values: object) -> dict[str, bytes]:
        stored = self._store.rows(sql, *values)
        rows = {key: checked(row) if isinstance(row, bytes) else b"" for key, row in stored}
        if not all(rows.values()):
            raise self._store.damaged("its list of accounts is damaged")
        return rows


def _first_number(changes: Changes) -> int:
    return changes[0].number if changes else 1


def _last_number(changes: Changes) -> int:
    return changes[-1].number if changes else 0
