"""Works out a month's credits again, from an exported ledger, with nothing but Python's own library.

    hushgrid enroll grid member > members.csv
    python3 tools/check-credits.py 2027-01 4.50 members.csv ledger.jsonl credits-2027-01.csv [ZONE]

ZONE is the one that `settle` names, and is UTC by default.
It exits 1 unless every account's credit is the same to the cent. It checks no hash or signature.
"""

import csv
import json
import sys
from collections import Counter
from datetime import datetime
from decimal import ROUND_HALF_UP, Decimal
from itertools import pairwise
from pathlib import Path
from zoneinfo import ZoneInfo


def rows_of(path: str) -> list[dict[str, str]]:
    with Path(path).open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def is_in_an_event(record: dict) -> bool:
    for first, end, *_, cancelled_in in (record["controls"] or {}).get("events", []):
        if first <= record["interval"] < (end if cancelled_in is None else cancelled_in):
            return True
    return False


def agents_that_delivered(record: dict, following: dict) -> set[int]:
    if record["status"] != "fresh":
        return set()
    enrolled = {agent for first, last in record["enrolled"] for agent in range(first, last + 1)}
    return enrolled - set(record["left_out"]) - set(following["not_acted"] or ())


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
    intervals, delivered = 0, Counter()
    with Path(ledger).open(encoding="utf-8") as lines:
        for record, following in pairwise(map(json.loads, lines)):
            gate = datetime.fromtimestamp(record["gate_closed_at"], ZoneInfo(zone))
            if f"{gate:%Y-%m}" == month and is_in_an_event(record):
                intervals += 1
                delivered.update(set(map(account_of.get, agents_that_delivered(record, following))))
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
