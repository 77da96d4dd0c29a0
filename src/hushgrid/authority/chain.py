"""The board signs the chain of records: its timetable, and where the ledger and the auditor's log are."""

import math
import re
import time
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from hushgrid.authority.deployment import Deployment
from hushgrid.authority.notes import EndedChain
from hushgrid.authority.register import Register
from hushgrid.authority.settings import place_of
from hushgrid.authority.switching import finish_switches
from hushgrid.authority.terms import carry_over
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable, check_timetable
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE

_DEADLINE_SHARE = 0.8


class Wanted(NamedTuple):
    """What the board asks for. Whatever is None stays as it is, or gets its default."""

    period_s: float | None
    first_gate_at: float | None
    deadline_s: float | None
    ledger: Literal["sqlite", "etcd"] | None
    etcd: LedgerConfig | None
    log: LedgerConfig | None


def timetable_of(period_s: float, first_gate_at: float | None, deadline_s: float | None) -> Timetable:
    """Checks these values, and gives each that is None its default."""
    if not 1 <= period_s <= 86_400:
        raise BadInput(f"--period-s must be from 1 to 86400, not {period_s:g}")
    if deadline_s is None:
        deadline_s = _DEADLINE_SHARE * period_s
    if not 0 < deadline_s <= period_s:
        raise BadInput(f"--deadline-s must be above 0 and at most the period, not {deadline_s:g}")
    if first_gate_at is None:
        first_gate_at = math.ceil(time.time() / period_s) * period_s
    timetable = Timetable(period_s, first_gate_at, deadline_s)
    try:
        check_timetable(timetable)
    except ValueError as error:
        raise BadInput(str(error)) from error
    return timetable


def change(deployment: Deployment, wanted: Wanted) -> None:
    """Changes the deadline, or a store's place. The first use in an older deployment lists its chain."""
    chain, before = deployment.register.servers.charter.chain, deployment.settings.timetable
    given, fixed = (wanted.period_s, wanted.first_gate_at), (before.period_s, before.first_gate_at)
    if chain is None and (given != fixed or None in given):
        raise BadInput(
            f"give --period-s and --first-gate-at as in a running coordinator's {CONFIG_FILE}. "
            f"{deployment.settings_file} must agree, and has {fixed[0]} and {fixed[1]}: correct it if not"
        )
    if any(new not in (None, old) for new, old in zip(given, fixed, strict=True)):
        raise BadInput(
            "another period or first gate would change the time of every interval in the ledger. "
            f"Begin a new chain instead: hushgrid enroll {deployment.folder} new-chain"
        )
    timetable = _timetable(before, before.first_gate_at, wanted)
    etcd = _etcd(deployment, wanted)
    listed = (chain or ChainListing(timetable, place_of(etcd)))._replace(timetable=timetable)
    if listed.ledger != place_of(etcd):
        moved_after = (*listed.moved_after, deployment.last_closed_interval())
        listed = listed._replace(ledger=place_of(etcd), moved_after=moved_after)
    deployment.list_chain(listed, etcd)
    if log := wanted.log or deployment.settings.auditor_etcd:
        deployment.place_auditor_log(log)


def begin(deployment: Deployment, wanted: Wanted) -> Path:
    """Begins a new chain. Returns where the last directory of the old one will be kept."""
    register, before = deployment.register, deployment.settings.timetable
    now = time.time()
    timetable = _timetable(before, wanted.first_gate_at, wanted)
    if timetable.first_gate_at < now or timetable.first_gate_at == before.first_gate_at:
        raise BadInput("give a --first-gate-at that is still to come, and is not the old chain's")
    number = register.servers.charter.chain_number + 1
    etcd = _etcd(deployment, wanted)
    archive = deployment.keep_directory(f"chain-{number - 1}")
    is_running = bool(deployment.check_against_nodes())
    last_gate = before.interval_at(timetable.first_gate_at if is_running else now)
    if last_gate is not None:
        _note_end(
            register, EndedChain(number - 1, before, last_gate, is_stated=False, had_events_at_any_gate=True)
        )
    register.servers.end_chain()
    finish_switches(deployment)
    carry_over(register, before, timetable)
    etcd = _for_chain(etcd, number)
    log = _for_chain(wanted.log or deployment.settings.auditor_etcd, number)
    deployment.list_chain(ChainListing(timetable, place_of(etcd), number), etcd)
    if log:
        deployment.place_auditor_log(log)
    deployment.touch(*deployment.nodes("auditor"), *deployment.nodes("concentrator"))
    return archive


def shared_month(deployment: Deployment) -> str | None:
    """Returns the month of this chain's first gate, if an earlier chain ran in it and it is not over."""
    calendar = deployment.calendar
    name = calendar.month_of(deployment.settings.timetable.first_gate_at)
    month = calendar.month(name)

    def ran_in_it(ended: EndedChain) -> bool:
        last_gate_at = ended.timetable.gate_at(ended.last_interval) if ended.timetable else None
        return ended.last_interval >= 0 and (last_gate_at is None or last_gate_at >= month.starts_at)

    is_shared = any(map(ran_in_it, deployment.register.servers.notes.ended_chains))
    return name if is_shared and time.time() < month.ends_at else None


def last_that_ran(register: Register) -> int:
    """Returns the newest earlier chain, but for any that was given up before its first gate."""
    unused = {each.number for each in register.servers.notes.ended_chains if each.last_interval < 0}
    return max({*range(register.servers.charter.chain_number)} - unused, default=0)


def state_end(register: Register, number: int, last_interval: int) -> None:
    """Notes which record was an earlier chain's last."""
    if number not in range(current := register.servers.charter.chain_number):
        raise BadInput(
            f"only an earlier chain has an end. Chains count from 0, and chain {current} is in use"
        )
    if not 0 <= last_interval < 1 << 31:
        raise BadInput(f"{last_interval} is not an interval. For a chain with no record, give 0")
    timetable = next(
        (each.timetable for each in register.servers.notes.ended_chains if each.number == number), None
    )
    _note_end(register, EndedChain(number, timetable, last_interval, is_stated=True))


def _note_end(register: Register, ended: EndedChain) -> None:
    others = (each for each in register.servers.notes.ended_chains if each.number != ended.number)
    register.servers.change_notes(ended_chains=(*others, ended))


def _timetable(before: Timetable, first_gate_at: float | None, wanted: Wanted) -> Timetable:
    period_s = before.period_s if wanted.period_s is None else wanted.period_s
    if period_s is None:
        raise BadInput("give --period-s")
    deadline_s = wanted.deadline_s
    if deadline_s is None and before.period_s:
        deadline_s = min(before.deadline_s * (period_s / before.period_s), period_s)
    return timetable_of(period_s, first_gate_at, deadline_s)


def _etcd(deployment: Deployment, wanted: Wanted) -> LedgerConfig | None:
    """Where the ledger is to be. None is SQLite."""
    before = deployment.settings.etcd
    given = wanted.etcd
    if wanted.ledger == "sqlite":
        if given or len(deployment.nodes("coordinator")) > 1:
            raise BadInput("a SQLite ledger takes no --etcd, and serves only one coordinator")
        return None
    if given is None and before is None and wanted.ledger == "etcd":
        raise BadInput("--ledger etcd and the --etcd options go together")
    if given and (log := deployment.settings.auditor_etcd) and set(given.endpoints) & set(log.endpoints):
        raise BadInput("the auditor needs an etcd of its own, since the operator holds the ledger's")
    return given or before


def _for_chain(etcd: LedgerConfig | None, number: int) -> LedgerConfig | None:
    """A prefix of its own, so that the old chain's keys can stay where they are."""
    if etcd is None:
        return None
    stem = re.sub(r"chain-[0-9]+/$", "", etcd.prefix)
    return msgspec.structs.replace(etcd, prefix=f"{stem}chain-{number}/")
