"""`python -m hushgrid_testbed.chaos.node RUN NAME [MEMBER_FILE]`: a node that obeys its `Conditions`.

The node's code is unchanged, and nothing outside this process is touched:
- its clock is `time.time` plus an offset;
- its links are cut by `cuts`, and an etcd member's Raft traffic by `relay`;
- a host's misdeeds alter what it sends, and a node waits at one step for an `ambush`;
- a host's full disk fails every opening for writing under its folder with ENOSPC. SQLite and etcd keep
  their files open, so theirs is a file size limit of zero, under which every write fails.
"""

import errno
import os
import resource
import sys
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Message
from hushgrid.protocol.world import World
from hushgrid.system.files import Watch
from hushgrid_testbed.chaos.ambush import Trap
from hushgrid_testbed.chaos.conditions import conditions_file, read_conditions
from hushgrid_testbed.chaos.cuts import Cuts
from hushgrid_testbed.chaos.relay import Relay
from hushgrid_testbed.chaos.storms import role_of
from hushgrid_testbed.chaos.witness import Witness, acts_folder, true_time
from hushgrid_testbed.cluster.meter import children
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.faults.misdeeds import Misbehaving, Misdeed

_LOOK_EVERY_S = 0.025


def chaos_argv(run: RunFolder, name: str) -> list[str]:
    return [sys.executable, "-P", "-m", "hushgrid_testbed.chaos.node", str(run.root), name]


class _Obedience:
    def __init__(self, run: RunFolder, name: str) -> None:
        self._run, self._name, self._disk = run, name, run.disk(name).resolve()
        self._watch = Watch(conditions_file(run))
        self.conditions = read_conditions(run)
        self._cuts = Cuts(name, self.conditions)
        self._limit_file_size()
        time.time = lambda: true_time() + self.conditions.jumps_s.get(name, 0.0)
        sys.addaudithook(self._audit)
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self) -> None:
        while True:
            time.sleep(_LOOK_EVERY_S)
            if self._watch.changed():
                self.conditions = read_conditions(self._run)
                self._cuts.change(self.conditions)
                self._limit_file_size()

    def _limit_file_size(self) -> None:
        if role_of(self._name) != "host":
            _, most = resource.getrlimit(resource.RLIMIT_FSIZE)
            limits = 0 if self._name in self.conditions.full else most, most
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            for child in children(os.getpid()):
                with suppress(OSError):
                    resource.prlimit(child, resource.RLIMIT_FSIZE, limits)

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "socket.connect":
            self._cuts.dialling(*arguments)
        elif event == "socket.bind":
            self._cuts.binding(arguments[0])
        elif event == "open" and self._name in self.conditions.full:
            path, _, flags = arguments
            writing = flags & (os.O_WRONLY | os.O_RDWR) and not isinstance(path, int)
            if writing and role_of(self._name) == "host" and self._disk in Path(path).resolve().parents:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))


class _MisbehavingOnCue(Misbehaving):
    def __init__(self, cue: Callable[[], Misdeed | None], world: World) -> None:
        super().__init__(world, None)
        self._cue = cue

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        self.misdeed = self._cue()
        if self.misdeed is None:
            self.world.send(peers, message)
        else:
            super().send(peers, message)


def _serve_member(name: str, member_file: Path) -> None:
    from hushgrid.system.config import load_table
    from hushgrid.system.logs import log_to_stderr
    from hushgrid_etcd.config import MemberConfig
    from hushgrid_etcd.supervisor import Supervisor

    log_to_stderr(name, "info")
    Supervisor(load_table(member_file, MemberConfig)).run()


def main(root: str, name: str, *member_file: str) -> None:
    run = RunFolder(Path(root))
    obedience = _Obedience(run, name)
    if member_file:
        Relay(run, name, lambda: obedience.conditions)
        _serve_member(name, Path(*member_file))
    else:
        from hushgrid_testbed.cluster import node

        trap = Trap(run, name, lambda: obedience.conditions)
        trap.watch_messages()
        if role_of(name) == "coordinator":
            trap.watch_the_ledger()
        misbehaving = partial(_MisbehavingOnCue, lambda: obedience.conditions.misdeeds.get(name))
        node.main(root, name, partial(Witness, acts_folder(run, name)), misbehaving)


if __name__ == "__main__":
    main(*sys.argv[1:])
