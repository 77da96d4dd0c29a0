"""Lands blows on a launcher's nodes, and undoes them.

Blows overlap, so a node's state is always worked out afresh from all those in force.
"""

import math
import random
import shlex
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from hushgrid.fleet.broker_servers import server_name
from hushgrid.fleet.names import peer_name
from hushgrid.services.coordinator.config import HEALTH_FILE
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.process import PROGRAM_VARIABLE, find_etcd
from hushgrid_testbed.chaos.ambush import caught_file
from hushgrid_testbed.chaos.conditions import Ambush, Conditions, write_conditions
from hushgrid_testbed.chaos.history import Struck
from hushgrid_testbed.chaos.node import chaos_argv
from hushgrid_testbed.chaos.rot import damage_disk
from hushgrid_testbed.chaos.rotation import Rotation
from hushgrid_testbed.chaos.storms import DISK_LOSSES, LEADER, Blow, of_role
from hushgrid_testbed.chaos.witness import acts_folder, births, true_time
from hushgrid_testbed.cluster.launcher import Launcher

_KILLS = ("kill", "ambush", *DISK_LOSSES)
_PAUSES = ("pause", "copy", "outage")
_STOPS_WITHIN_S = 0.1


class Injector:
    def __init__(self, launcher: Launcher, next_interval: Callable[[], int]) -> None:
        """Before the launcher starts: it swaps each program for one that obeys its conditions."""
        self.struck: list[Struck] = []
        self._launcher, self._run, self._nodes = launcher, launcher.run, launcher.nodes
        self._next_interval = next_interval
        self._rotation = Rotation(launcher.prepared.provisioned)
        self._ambush: Ambush | None = None
        self._in_force: list[Struck] = []
        self._stopped: dict[str, str] = {}
        owners = {parse_address(address)[1]: peer_name(peer) for peer, address in launcher.addresses.items()}
        owners |= {parse_address(each.address)[1]: server_name(n) for n, each in enumerate(launcher.brokers)}
        self._conditions = Conditions(owners, {})
        for name, program in launcher.programs.items():
            if program.role != "broker":
                program.argv = chaos_argv(self._run, name)
        for role, etcd in launcher.etcds.items():
            for member_file in etcd.member_files:
                self._add_member(role, member_file)
        write_conditions(self._run, self._conditions)

    @property
    def calm(self) -> bool:
        """Every blow is undone, and every host is running."""
        return all(struck.until < math.inf for struck in self.struck)

    def leader(self) -> str:
        """The coordinator that most recently said that it leads."""
        names, claims = of_role(self._nodes.names, "coordinator"), []
        for name in names:
            with suppress(OSError, ValueError, KeyError, TypeError):  # a blow may have damaged it
                report = self._run.disk(name) / HEALTH_FILE
                if msgspec.json.decode(report.read_bytes())["health"]["leading"]:
                    claims.append((report.stat().st_mtime, name))
        return max(claims)[1] if claims else names[0]

    @property
    def caught(self) -> bool:
        """A node is waiting where `aim` asked it to."""
        return caught_file(self._run).is_symlink()

    def aim(self, blow: Blow) -> None:
        """An outage stops the ledger with the record on its way there, or a leader with it on its way out."""
        caught_file(self._run).unlink(missing_ok=True)
        step = "before_append" if of_role(blow.victims, "ledger") else "after_append"
        self._ambush = blow.ambush or Ambush(of_role(self._nodes.names, "coordinator"), step)
        self._enforce()

    def strike(self, blow: Blow) -> Struck:
        if LEADER in blow.victims:
            blow = msgspec.structs.replace(blow, victims=(self.leader(),))
        elif blow.ambush and blow.victims == blow.ambush.nodes:
            caught = str(caught_file(self._run).readlink()) if self.caught else blow.victims[0]
            blow = msgspec.structs.replace(blow, victims=(caught,))
        struck = Struck(blow, true_time(), math.inf, math.inf, self._next_interval())
        self.struck.append(struck)
        self._in_force.append(struck)
        self._enforce()
        self._ambush = None  # the next `tend` lets the leader go on
        for name in blow.victims:
            self._tamper(struck, name)
        struck.landed_at = true_time()
        return struck

    def tend(self, *, undo_all: bool = False) -> None:
        """Undo the blows whose time is up. Call it several times a second."""
        for struck in [struck for struck in self._in_force if undo_all or self._over(struck)]:
            self._in_force.remove(struck)
            for name in struck.blow.victims if struck.blow.kind == "rotate" else ():
                self._rotation.revoke_superseded(name, self._next_interval())
        self._enforce()
        for struck in self.struck:
            if struck.until == math.inf and struck not in self._in_force and self._back(struck):
                struck.until = true_time()

    def _over(self, struck: Struck) -> bool:
        blow = struck.blow
        enough_intervals = self._next_interval() >= struck.interval + blow.lasts_intervals
        return enough_intervals and true_time() >= struck.at + blow.lasts_s

    def _back(self, struck: Struck) -> bool:
        killed = of_role(struck.blow.victims, "host") if struck.blow.kind in _KILLS else ()
        return all(max(births(acts_folder(self._run, name)), default=0) > struck.landed_at for name in killed)

    def _enforce(self) -> None:
        blows = [struck.blow for struck in self._in_force]
        conditions = msgspec.structs.replace(
            self._conditions,
            cut=frozenset(path for blow in blows for path in blow.paths()),
            full=frozenset(name for blow in blows if blow.kind == "full" for name in blow.victims),
            jumps_s={name: blow.jump_s for blow in blows if blow.kind == "clock" for name in blow.victims},
            misdeeds={name: blow.misdeed for blow in blows if blow.misdeed for name in blow.victims},
            ambush=self._ambush,
        )
        if conditions != self._conditions:
            self._conditions = conditions
            write_conditions(self._run, conditions)
        stopped = {name: "paused" for b in blows if b.kind in _PAUSES for name in b.victims}
        stopped |= {name: "dead" for blow in blows if blow.kind in _KILLS for name in blow.victims}
        for name, state in self._stopped.items():
            if name not in stopped or (state, stopped[name]) == ("dead", "paused"):
                self._nodes.revive(name)
        for name, state in stopped.items():
            if state == "paused":
                self._nodes.pause(name)  # again each time: it may only now have been restarted
            elif self._stopped.get(name) != "dead":
                self._nodes.kill(name, hold=True)
        self._stopped = stopped

    def _tamper(self, struck: Struck, name: str) -> None:
        kind = struck.blow.kind
        disk = self._run.disk(name)
        copy = self._run.root / "copies" / name
        if kind == "copy" and not copy.exists():
            time.sleep(_STOPS_WITHIN_S)
            try:
                shutil.copytree(disk, copy)
            except OSError:  # it had not quite stopped. The rollback will be to an empty disk.
                shutil.rmtree(copy, ignore_errors=True)
        elif kind == "rotate":
            self._rotation.renew(name)
        elif kind == "damage":
            time.sleep(_STOPS_WITHIN_S)
            struck.damaged[name] = damage_disk(name, disk, random.Random(f"{struck.blow.seed} {name}"))
        elif kind in DISK_LOSSES:
            time.sleep(_STOPS_WITHIN_S)  # a member's etcd dies a moment after it
            shutil.rmtree(disk, ignore_errors=True)
            if kind == "rollback" and copy.exists():
                copy.rename(disk)

    def _add_member(self, role: str, member_file: Path) -> None:
        """Its etcd is started through a script that moves the Raft port behind the relay."""
        config, etcd_port = load_table(member_file, MemberConfig), self._launcher.ports.reserve()
        name, script = f"{role}-{config.number}", member_file.with_name("etcd")
        self._conditions.owners.update(dict.fromkeys(config.address.ports, name))
        self._conditions.relays[name] = config.address.peer_port, etcd_port
        moved = f"--listen-peer-urls={config.url(config.bind, etcd_port)}"
        script.write_text(f'#!/bin/sh\nexec {shlex.quote(find_etcd())} "$@" {moved}\n')
        script.chmod(0o700)
        self._launcher.programs[name].argv.append(str(member_file))
        self._launcher.programs[name].env[PROGRAM_VARIABLE] = str(script)
