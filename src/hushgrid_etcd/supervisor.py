"""Runs one member's etcd by `rules`, for ever. It may die anywhere."""

import logging
import secrets
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from hushgrid.ledger.chain import BrokenChain, last
from hushgrid.ledger.etcd_store import REPORTS
from hushgrid.ledger.gateway import Gateway, client_context, encoded, http_client
from hushgrid.ledger.scrub import Scrub
from hushgrid.protocol.ledger import NeedsUpgrade, Unavailable
from hushgrid.protocol.record import Record
from hushgrid_etcd import override, rules
from hushgrid_etcd.archivist import Archivist
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.database import is_cut_short
from hushgrid_etcd.disk import Disk, Life, last_written_at
from hushgrid_etcd.process import CRASHED, find_etcd, member_name, start_etcd, stop_etcd
from hushgrid_etcd.raft_log import RaftLog, commit_all, move_on
from hushgrid_etcd.replica import Heads, Replica
from hushgrid_etcd.rules import Others, Status
from hushgrid_etcd.status import Asker, StatusServer

_LOOK_EVERY_S = 0.05
_LOOK_WHILE_SERVING_S = 0.25
_PATIENCE_S = 10.0
"""How long all may be adrift, with no copy growing, before they start over. It doubles each time.

A member that has no quorum waits so long for the third before it stops, so that an override can start it."""
_MAX_PATIENCE_S = 1800.0
_MAX_BACKOFF_S = 5.0
_CHANGE_S = 3.0
_TURN_S = 15.0
"""The longest that each member is waited for, when they restart one at a time."""
_FAILURES_UNREMARKED = 2
_WARN_AT_SHARE_OF_QUOTA = 0.75
_RUNBOOK = "See the runbook, under 'No quorum'"
_LACKS_DAYS = (
    "serving, but it could not copy all of the archive: replace no other disk until it has caught up"
)

log = logging.getLogger("hushgrid.etcd")  # not `__name__`: outside "hushgrid", only warnings are written


class Supervisor:
    def __init__(self, config: MemberConfig) -> None:
        find_etcd()
        self._config = config
        self._client = http_client(client_context(config.ca_file, config.cert_file, config.key_file))
        self._asker = Asker(self._client, config)
        self._disk = Disk(config.data_dir)
        self._lock = self._disk.lock()
        self._clients = Clients(config)
        self._archivist = Archivist(config, self._client)
        self._status = Status(number=config.number, peer_urls=config.peer_urls, state="starting")
        self._etcd: subprocess.Popen[bytes] | None = None
        self._timeout_s = _PATIENCE_S
        self._unheard: dict[int, str] = {}
        self._lacked_none_at = time.monotonic()
        """When all members were last in reach, or this one last had a quorum."""
        self._said = ""
        self._life: Path | None = None
        """What to set aside if it is damaged. Never a copy that is not verified yet: those could pile up."""
        self._has_crashed = False
        """Whether etcd has, on that life. It is then set aside too, though it may be intact."""
        self._founding = False
        """From when it starts etcd as a founder until it has verified its replica."""
        self._verified = False
        self._reported: str | None = None
        self._shared_damage: str | None = None

    def run(self) -> NoReturn:
        StatusServer(self._config, self._told_status, self._archivist.files, self._clients)
        self._archivist.start(lambda: self._status.state == "serving")
        self._clients.watch(self._client, lambda: self._status.client_url)
        while True:
            try:
                self._watch(self._wait())
            except BrokenChain as error:
                self._found_damage(str(error))
            except (Unavailable, OSError) as error:
                self._say(f"starting over: {error}")
            finally:
                self._status = replace(self._status, state="starting", invites=None, resumes_with=None)
                self._stop()
            self._status = replace(self._status, failures=self._status.failures + 1)
            time.sleep(min(_LOOK_EVERY_S * 2 ** min(self._status.failures, 10), _MAX_BACKOFF_S))

    def _told_status(self) -> Status:
        shut_out = self._clients.shut_out  # first, so that it never goes with a state from before the restart
        return replace(self._status, revoked=self._clients.revoked, shut_out=shut_out)

    def _wait(self) -> Path:
        """Until the rules let etcd start. Returns the folder that it was started on."""
        life = self._disk.most_complete()
        me = self._begin_wait(life)
        began_at = time.monotonic()
        while True:
            looked_at, others = time.time(), self._others()
            # The clock makes a new start outrank an abandoned founding, whose disk may turn up again later.
            term = max(int(looked_at), *(one.term + 1 for one in (me, *others) if one))
            if sponsor := rules.sponsor(me, others):
                self._verify_sources(sponsor, others)
                self._status = replace(me, state="running")
                return self._join(sponsor, life)
            if rules.invitee(me, others, others) and (invitee := rules.invitee(me, others, self._others())):
                self._status = replace(me, state="running")
                return self._found(invitee, life, [one for one in (me, *others) if one], term)
            if life and (partner := rules.partner(me, others, override.read(self._config, me.wait))):
                self._status = replace(me, state="running", resumes_with=partner.wait)
                return self._resume(partner, life, term)
            if rules.stuck(me, others):
                self._say("the newest records may be only on damaged disks; see the runbook, under 'Damage'")
                if self._timed_out(began_at):
                    self._status = replace(me, damage=None)
                    raise Unavailable("trying this disk again, in case the fault lay elsewhere")
            if missing := self._unheard | _failing(others):
                away = "; ".join(f"member {number} ({why})" for number, why in sorted(missing.items()))
                self._say(f"no quorum, and this disk may be out of date: waiting for {away}. {_RUNBOOK}")
            time.sleep(_LOOK_EVERY_S)

    def _begin_wait(self, life: Life | None) -> Status:
        raft_log = life.log if life else RaftLog()
        if self._status.damage is None:
            self._life = life.folder if life else None
            if raft_log.damaged:
                self._found_damage("etcd's log is altered, or can't be read")
            elif life and is_cut_short(life.folder):
                self._found_damage("etcd's database is cut short, or can't be read")
        # A failed founding has lengthened the log and added no record, so the rank from before it stands.
        # That log may leave its member alone in a cluster, so nobody resumes with it.
        if self._founding:
            self._status = replace(self._status, members_since=None)
        else:
            self._status = replace(self._status, last=raft_log.last, members_since=raft_log.members_since)
        wait = secrets.token_hex(16)
        heads = self._disk.heads()
        self._status = replace(self._status, state="waiting", wait=wait, term=raft_log.term, heads=heads)
        return self._status

    def _found_damage(self, damage: str) -> None:
        log.error("this member's replica is damaged: %s", damage)
        self._status = replace(self._status, damage=damage)

    def _verify_sources(self, sponsor: Status, others: Others) -> None:
        """The copy comes from whichever member leads. A founder has just verified itself."""
        for source in others:
            if source is not None and source.state == "serving":
                replica = Replica(self._client, source.client_url)
                try:
                    replica.require([self._status.heads])
                    last(replica.walk())
                except (BrokenChain, NeedsUpgrade) as error:
                    refusal = f"keeps its disk, and will not copy member {source.number}'s: {error}"
                    self._report(sponsor.client_url, refusal)
                    raise Unavailable(f"this member {refusal}") from error

    def _join(self, sponsor: Status, life: Life | None) -> Path:
        """etcd refuses to add a peer URL that is in use, so a successful add proves the former self gone."""
        self._say(f"joining through member {sponsor.number}, with an empty log")
        if (self._status.damage is not None or self._has_crashed) and self._life is not None:
            log.warning("the damaged replica is set aside as %s", self._disk.set_aside(self._life))
            life = self._disk.most_complete()
        self._status = replace(self._status, damage=None)
        self._life, self._has_crashed, self._founding = None, False, False
        urls, gateway = self._config.peer_urls, Gateway(self._client, [sponsor.client_url])
        mine = [urls[self._config.number]]
        for member in gateway.call("cluster/member/list", {})["members"]:
            if member["peerURLs"] == mine:
                gateway.call("cluster/member/remove", {"ID": member["ID"]}, attempt_s=_CHANGE_S)
        members = gateway.call("cluster/member/add", {"peerURLs": mine}, attempt_s=_CHANGE_S)["members"]
        # Members that serve have just committed that change without this one, so they hold all that it did.
        folder = self._disk.begin_life(keep=None if sponsor.state == "serving" else life)
        present = {url for member in members for url in member["peerURLs"]}
        cluster = ",".join(f"{member_name(at)}={url}" for at, url in enumerate(urls) if url in present)
        self._start(folder, [f"--initial-cluster={cluster}", "--initial-cluster-state=existing"])
        return folder

    def _resume(self, partner: Status, life: Life, term: int) -> Path:
        self._say(f"by an override, this member and member {partner.number} go on without the third")
        move_on(life.folder, term)
        self._start(life.folder, ["--initial-cluster-state=existing"])
        return life.folder

    def _found(self, invitee: Status, life: Life | None, members: Sequence[Status], term: int) -> Path:
        if life is None:
            self._clients.require_a_recent_list()
            self._say("every member's disk is empty: starting a new ledger")
            folder, flags = self._disk.begin_life(keep=None), [f"--initial-cluster-token={self._status.wait}"]
        else:
            self._say(f"all members are back, and this log is the most complete (entry {life.log.last[1]})")
            commit_all(life.folder, term)
            folder, flags = life.folder, ["--force-new-cluster"]
        self._start(folder, flags, self._config.address.founding_port)
        self._verify_founding(members)
        self._founding = self._has_crashed = False
        self._status = replace(self._status, invites=invitee.wait)
        return folder

    def _verify_founding(self, members: Sequence[Status]) -> None:
        began_at = time.monotonic()
        while not self._has_quorum():
            if self._exited() or self._timed_out(began_at):
                raise Unavailable("etcd can't start from this disk; see its messages above")
            time.sleep(_LOOK_EVERY_S)
        # A log that ends before this member's own admission leaves it with etcd's default peer URL.
        gateway = Gateway(self._client, [self._status.client_url])
        own_id = gateway.call("cluster/member/list", {})["header"]["member_id"]
        update = {"ID": own_id, "peerURLs": [self._config.peer_urls[self._config.number]]}
        gateway.call("cluster/member/update", update, attempt_s=_CHANGE_S)
        # A database that believes itself ahead of its log answers reads, and ignores every write.
        gateway.call("kv/deleterange", {"key": encoded("quorum")}, attempt_s=_CHANGE_S)
        replica = Replica(self._client, self._status.client_url)
        last(replica.walk())
        replica.require(one.heads for one in members)

    def _watch(self, folder: Path) -> None:
        """Until etcd exits, or ought to."""
        hopeful_at = no_news_at = time.monotonic()
        has_joined = False
        writes: list[int] = []
        scrub = Scrub(lambda: self._walk_own_replica(folder))
        while not self._exited():
            founder = self._status.invites is not None
            if not self._clients.has_news:
                no_news_at = time.monotonic()
            elif has_joined and self._may_restart(no_news_at):
                self._say("restarting etcd, to shut out a revoked key")
                self._restart(folder)
                hopeful_at = no_news_at = time.monotonic()
            if not founder and self._has_quorum():
                has_joined = True
                with suppress(Unavailable):  # the next look shows whether the quorum is lost
                    self._serve(folder, scrub)
                hopeful_at = self._lacked_none_at = time.monotonic()
                time.sleep(_LOOK_WHILE_SERVING_S)
                continue
            if self._status.state == "serving":
                self._say("no quorum")
            written_at = 0 if self._verified else last_written_at(folder)
            me = self._status = replace(self._status, state="running", copy_written_at=written_at)
            others = self._others()
            writes_before, writes = writes, [one.copy_written_at for one in (me, *others) if one]
            if founder and all(other and other.state == "serving" for other in others):
                if not self._have_both_joined():
                    raise Unavailable("the other members have gone on without this founding")
                self._restart(folder)
            elif rules.deserted(me, others, self._is_one_overdue()):
                raise Unavailable("the other members have restarted, or are out of reach")
            elif not rules.adrift(me, others) or writes != writes_before:
                hopeful_at = time.monotonic()
            elif self._timed_out(hopeful_at):
                raise Unavailable("all members are up, but find no quorum; are their peer ports open?")
            time.sleep(_LOOK_EVERY_S)
        raise Unavailable("etcd exited")

    def _have_both_joined(self) -> bool:
        listed = Gateway(self._client, [self._status.client_url]).call("cluster/member/list", {})["members"]
        return len(listed) == len(self._config.members) and self._has_quorum()

    def _is_one_overdue(self) -> bool:
        return time.monotonic() > self._lacked_none_at + _PATIENCE_S

    def _may_restart(self, no_news_at: float) -> bool:
        """No other member can keep a revoked key's connections open for long."""
        self._clients.refuse_new_connections()
        is_overdue = time.monotonic() - no_news_at > _TURN_S * (1 + self._config.number)
        others = self._others()
        return is_overdue or rules.has_its_turn(self._told_status(), others)

    def _serve(self, folder: Path, scrub: Scrub) -> None:
        self._clients.keep_list_recent()
        if self._status.state == "serving":
            if self._said == _LACKS_DAYS:
                self._say_whether_caught_up()
            with self._bearing_shared_damage(folder):
                if scrub.step():
                    self._shared_damage = None
            return
        if not self._verified:
            self._status = replace(self._status, state="verifying")
            with self._bearing_shared_damage(folder):
                last(self._walk_own_replica(folder))
            self._life = folder
            self._verified = True
        self._status = replace(self._status, state="serving", failures=0)
        self._timeout_s = _PATIENCE_S
        self._say_whether_caught_up()

    @contextmanager
    def _bearing_shared_damage(self, folder: Path) -> Iterator[None]:
        """Damage that all the serving members share is a client's doing. None can mend it, so they go on.

        A new copy has no such excuse, since it may have come from a damaged disk.
        """
        try:
            yield
        except BrokenChain as error:
            damage = str(error)
            is_known = damage == self._shared_damage
            if folder != self._life or not (is_known or {*map(self._damage_of, self._serving())} == {damage}):
                raise
            self._shared_damage = damage
            news = f"finds the same damage at the others, so a client has altered the store: {damage}"
            self._say(f"this member {news}")
            self._report(self._status.client_url, news)

    def _damage_of(self, other: Status) -> str | None:
        """Returns what this member's own checks find in the replica of another."""
        replica = Replica(self._client, other.client_url)
        try:
            replica.require(self._known_heads())
            last(replica.walk())
        except BrokenChain as error:
            return str(error)
        return None

    def _serving(self) -> list[Status]:
        return [other for other in self._others() if other and other.state == "serving"]

    def _known_heads(self) -> list[Heads]:
        return [one.heads for one in (self._status, *self._serving())]

    def _say_whether_caught_up(self) -> None:
        """It serves either way, since the market needs no old lists. But the operator waits for this line."""
        self._say(_LACKS_DAYS if self._archivist.days_to_copy() else "caught up, and serving")

    def _walk_own_replica(self, folder: Path) -> Iterator[Record]:
        """Earlier lives are deleted only here, once this one is known to hold all that they did."""
        replica = Replica(self._client, self._status.client_url)
        try:
            replica.require(self._known_heads())
            yield from replica.walk()
        except NeedsUpgrade as error:
            self._say(str(error))
            self._report(self._status.client_url, f"can't verify its replica: {error}")
            return
        if replica.heads != self._disk.heads():
            self._disk.note_heads(folder, replica.heads)
        self._status = replace(self._status, heads=replica.heads)
        self._disk.keep_only(folder)
        if not self._verified:  # so that the next disk is not replaced while this one lacks the archive
            self._archivist.catch_up(replica.archived)
        self._report(self._status.client_url, *self._lack_of_room(), *self._archivist.problems())

    def _lack_of_room(self) -> list[str]:
        """It must be said early: at the quota etcd takes no report either."""
        try:
            status = Gateway(self._client, [self._status.client_url]).call("maintenance/status", {})
        except Unavailable:  # the next walk asks again
            return []
        used = int(status.get("dbSize", 0)) / (self._config.quota_gib * 2**30)
        warning = f"has used {used:.0%} of its quota, at which the ledger stops: raise `quota_gib`"
        return [warning] if used >= _WARN_AT_SHARE_OF_QUOTA else []

    def _report(self, url: str, *problems: str) -> None:
        """Into etcd, where every console finds it."""
        number = self._config.number
        asides = [f"set a damaged replica aside as {life}" for life in self._disk.damaged_lives()]
        report = "\n".join(f"member {number} {problem}" for problem in (*problems, *asides))
        if report != self._reported:
            request = {"key": encoded(f"{REPORTS}{number}"), "value": encoded(report)}
            with suppress(Unavailable):  # such as at the quota; the next walk tries again
                Gateway(self._client, [url]).call("kv/put", request)
                self._reported = report

    def _restart(self, folder: Path) -> None:
        """On the clients' port. Only this restart is trusted: this process has held the disk throughout."""
        self._status = replace(self._status, state="running", invites=None)
        self._stop()
        self._start(folder, ["--initial-cluster-state=existing"])

    def _start(self, folder: Path, flags: Sequence[str], port: int | None = None) -> None:
        config, port = self._config, port or self._config.address.client_port
        self._founding = port == config.address.founding_port
        self._verified = False
        self._reported = None
        self._etcd = start_etcd(config, folder, port, flags, self._lock, self._clients.write_files())
        self._status = replace(self._status, client_url=config.url(config.address.host, port))

    def _stop(self) -> None:
        if self._etcd is not None:
            hand_over = any(one and one.state == "serving" for one in self._others())
            self._clients.interrupt_watch()
            stop_etcd(self._etcd, hand_over=hand_over)
            if self._etcd.returncode == CRASHED and self._life is not None:
                log.error("etcd crashed; this member's replica may be damaged")
                self._has_crashed = True
            self._etcd = None

    def _timed_out(self, since: float) -> bool:
        if time.monotonic() - since < self._timeout_s:
            return False
        self._timeout_s = min(2 * self._timeout_s, _MAX_PATIENCE_S)
        return True

    def _exited(self) -> bool:
        return self._etcd is None or self._etcd.poll() is not None

    def _has_quorum(self) -> bool:
        return Replica(self._client, self._status.client_url).has_quorum()

    def _others(self) -> Others:
        others: list[Status | None] = []
        self._unheard = {}
        for number in range(len(self._config.members)):
            if number != self._config.number:
                try:
                    others.append(self._asker.ask(number))
                except ConnectionError as error:
                    others.append(None)
                    self._unheard[number] = str(error)
        if not self._unheard:
            self._lacked_none_at = time.monotonic()
        self._clients.learn(serial for other in others if other for serial in other.revoked)
        return others

    def _say(self, news: str) -> None:
        if news != self._said:
            self._said = news
            log.info("%s", news)


def _failing(others: Others) -> dict[int, str]:
    starting = (one for one in others if one and one.state == "starting")
    why = "it keeps starting over; see its log"
    return {one.number: why for one in starting if one.failures > _FAILURES_UNREMARKED}
