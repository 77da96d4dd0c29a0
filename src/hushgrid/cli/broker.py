"""`hushgrid broker`: become a NATS server, with a config that `hushgrid init` wrote, and start its guard."""

import argparse
import asyncio
import errno
import json
import logging
import multiprocessing
import os
import shutil
import signal
import socket
import sysconfig
import time
from collections.abc import Callable
from pathlib import Path

from hushgrid.fleet.broker_access import GuardAccess
from hushgrid.fleet.broker_servers import GUARD_KEY_FILE
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import allow_open_files
from hushgrid.system.release import needs_extra
from hushgrid.transport.guard import Guard
from hushgrid.transport.revocations import KeptPages, write_refusing_config

_PROGRAM = "nats-server"
_LOOK_EVERY_S = 0.25
_MOST_THREADS = 4  # two hold up the bids, and idle ones spin. See journal/design/cost-of-a-home.md


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="a nats.conf; see docs/deployment.md")
    # Gains: a NATS server that something else starts also cuts off floods and revoked tokens. Off because it
    # starts no server. Turn it on beside such a server. See journal/design/revoking-at-brokers.md.
    parser.add_argument(
        "--guard-only", action="store_true", help="run only the guard, beside a NATS server of your own"
    )


def find_server() -> str:
    """The one that was installed beside hushgrid comes first."""
    program = shutil.which(_PROGRAM, path=sysconfig.get_path("scripts")) or shutil.which(_PROGRAM)
    if program is None:
        raise BadInput(f"can't find {_PROGRAM}, so this {needs_extra('broker')}")
    return str(Path(program).absolute())


def main(arguments: argparse.Namespace) -> int:
    config = arguments.config.absolute()
    if not config.is_file():
        raise BadInput(
            f"{arguments.config}: there is no such file; `hushgrid init` writes one for each broker"
        )
    log_to_stderr("guard", "info")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if arguments.guard_only:
        asyncio.run(_guard(config, lambda: True))
        return 0
    program = find_server()
    allow_open_files()
    os.chdir(config.parent)
    server, refusing = os.getpid(), _with_the_revoked_tokens(config)
    if os.fork() == 0:
        _keep_a_guard(config, server)
        os._exit(0)
    os.environ.setdefault("GOMAXPROCS", str(min(_MOST_THREADS, len(os.sched_getaffinity(0)))))
    os.execv(program, [program, "--config", refusing.name, *_if_partners_port_is_taken(config)])


def _with_the_revoked_tokens(config: Path) -> Path:
    """Returns a config with which the server refuses them before its guard has reached it."""
    try:
        access = GuardAccess(json.loads(config.read_bytes()), config.with_name(GUARD_KEY_FILE).read_bytes())
        return write_refusing_config(config, access.accounts(KeptPages(access, config.parent).foremost()))
    except (OSError, ValueError, KeyError, BadInput) as error:
        logging.getLogger(__name__).warning("this broker starts without its revoked tokens: %r", error)
    return config


def _if_partners_port_is_taken(config: Path) -> list[str]:
    """Returns options with which a lone server starts even so. It needs that port only for a partner."""
    try:
        cluster = json.loads(config.read_bytes())["cluster"]
        if not cluster["routes"]:
            socket.create_server(parse_address(cluster["listen"])).close()
    except (ValueError, KeyError):
        pass  # it is not a config that this release wrote
    except OSError as error:
        if error.errno == errno.EADDRINUSE:
            logging.getLogger(__name__).warning("the next port is taken, so no partner can join this broker")
            return ["--cluster", "nats://127.0.0.1:-1"]
    return []


def _keep_a_guard(config: Path, server: int) -> None:
    """Runs as the server's child, and ends with it. It replaces a guard that dies."""
    while os.getppid() == server:
        guard = multiprocessing.get_context("fork").Process(target=_guard_beside, args=(config, os.getpid()))
        guard.start()
        while guard.is_alive() and os.getppid() == server:
            time.sleep(_LOOK_EVERY_S)
        if guard.exitcode == 0:
            return
        guard.kill()
        guard.join()


def _guard_beside(config: Path, parent: int) -> None:
    """The server goes on even if its folder lacks what a guard needs."""
    try:
        asyncio.run(_guard(config, lambda: os.getppid() == parent))
    except BadInput as error:
        logging.getLogger(__name__).error("%s", error)


async def _guard(config: Path, is_wanted: Callable[[], bool]) -> None:
    try:
        guard = Guard(asyncio.get_running_loop(), config)
    except (OSError, ValueError, KeyError) as error:
        raise BadInput(
            "this broker can't cut off floods or revoked tokens; "
            f"copy its folder again, as `hushgrid enroll` wrote it: {error!r}"
        ) from error
    await guard.run_while(is_wanted)
