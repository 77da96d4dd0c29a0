"""Works out a month's credits again, from an exported ledger, with nothing but Python's own library.

    hushgrid enroll grid member > members.csv
    python3 tools/check-credits.py 2027-01 4.50 members.csv ledger.jsonl credits-2027-01.csv [ZONE]

ZONE is the one that `settle` names, and is UTC by default.
It exits 1 unless every account's credit is the same to the cent. It checks no hash or signature.
"""

import base64
import csv
import io
import json
import sys
from collections import Counter
from datetime import datetime
from decimal import ROUND_HALF_UP, Decimal
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo

CLOCK_SLACK_S = 10


def rows_of(path: str) -> list[dict[str, str]]:
    with Path(path).open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def event_of(record: dict) -> int | None:
    """Returns the first interval of the event that runs in it."""
    for first, end, *_, cancelled_in in (record["controls"] or {}).get("events", []):
        if first <= record["interval"] < (end if cancelled_in is None else cancelled_in):
            return first
    return None


def enrolled_in(record: dict) -> set[int]:
    return {agent for first, last in record["enrolled"] for agent in range(first, last + 1)}


def changes_in(members: list[dict[str, str]]) -> list[tuple[int, str, float]]:
    """Reads each home's dates, which are written as `17 from TIME until TIME`."""
    homes = (home.split() for member in members for home in member.get("home_dates", "").split(", ") if home)
    return [
        (int(agent), word, datetime.fromisoformat(at).timestamp())
        for agent, *rest in homes
        for word, at in zip(rest[::2], rest[1::2], strict=True)
    ]


def enrolled_at_gate(record: dict, changes: list[tuple[int, str, float]]) -> set[int]:
    """A record that was written late lists who was enrolled by then."""
    since = {"from": set(), "until": set()}
    for agent, word, at in changes:
        if record["gate_closed_at"] < at <= record["committed_at"] + CLOCK_SLACK_S:
            since[word].add(agent)
    return (enrolled_in(record) | since["until"]) - since["from"]


def unpacked(stream: io.BytesIO) -> list | str | int:
    """Reads the kinds of MessagePack that late receipts have."""
    kind = stream.read(1)[0]
    if kind < 0x80:
        return kind
    width = {0xCC: 1, 0xCD: 2, 0xCE: 4, 0xD9: 1, 0xDC: 2}.get(kind)
    number = int.from_bytes(stream.read(width), "big") if width else kind & (0x0F if kind < 0xA0 else 0x1F)
    if kind < 0xA0 or kind == 0xDC:
        return [unpacked(stream) for _ in range(number)]
    return stream.read(number).decode() if kind < 0xC0 or kind == 0xD9 else number


def late_receipts(record: dict) -> list[tuple[str, set[int]]]:
    """Returns the agents that it says have acted, with an earlier record's hash, which may be repeated."""
    fields = map(base64.b64decode, record.get("later_fields", []))
    acts = next((unpacked(io.BytesIO(each))[1] for each in fields if each.startswith(b"\x92\xa5acted")), [])
    return [(name, set().union(*map(range, bounds[::2], bounds[1::2]))) for name, bounds in acts]


def kw_of(member: dict[str, str], month: str) -> Decimal:
    """Other figures are written as `5 before 2027-02` or `8 from 2027-05`, oldest first."""
    for earlier in filter(None, member["earlier_kw"].split(", ")):
        kw, before = earlier.split(" before ")
        if month < before:
            return Decimal(kw)
    later = (each.split(" from ") for each in reversed(member["later_kw"].split(", ")) if each)
    return Decimal(next((kw for kw, since in later if since <= month), member["enrolled_kw"]))


def main(month: str, rate: str, members_csv: str, ledger: str, credits_csv: str, zone: str = "UTC") -> int:
    members = rows_of(members_csv)
    account_of = {
        int(agent): member["account"]
        for member in members
        for agent in f"{member['agent']} {member['earlier_agents']}".split()
    }
    in_events, in_month, idle, changes = {}, set(), {}, changes_in(members)
    with Path(ledger).open(encoding="utf-8") as lines:
        for record, following in pairwise(map(json.loads, lines)):
            gate = datetime.fromtimestamp(record["gate_closed_at"], ZoneInfo(zone))
            if event_of(record) is not None:
                in_month.update([record["hash"]] if f"{gate:%Y-%m}" == month else [])
                in_events[record["hash"]] = record
                idle[record["hash"]] = set(following["not_acted"] or ())
            for name, agents in late_receipts(following):
                idle[name] = idle.get(name, set()) - agents
    intervals, delivered = len(in_month), Counter()
    delivered_in: dict[int | None, set[str | None]] = {}  # by event, if it has a fresh interval
    for name, record in in_events.items():
        if record["status"] == "fresh":
            accounts = set(map(account_of.get, enrolled_in(record) - set(record["left_out"]) - idle[name]))
            delivered.update(accounts if name in in_month else ())
            delivered_in.setdefault(event_of(record), set()).update(accounts)
    for record in map(in_events.get, in_month):
        if record["status"] != "fresh":
            accounts = set(map(account_of.get, enrolled_at_gate(record, changes)))
            delivered.update(accounts & delivered_in.get(event_of(record), accounts))
    owed = {}
    for member in members:
        amount = kw_of(member, month) * Decimal(rate) * delivered[member["account"]] / (intervals or 1)
        owed[member["account"]] = amount.quantize(Decimal("0.01"), ROUND_HALF_UP)
    written = {row["account"]: Decimal(row["credit"]) for row in rows_of(credits_csv)}
    differing = sorted(account for account in owed | written if owed.get(account) != written.get(account))
    for account in differing:
        print(f"{account}: {written.get(account)} was written, and {owed.get(account)} is owed")
    print(f"{len(owed)} accounts, {intervals} intervals, {sum(owed.values())} owed, {len(differing)} differ")
    return int(bool(differing))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (6, 7) else __doc__)
