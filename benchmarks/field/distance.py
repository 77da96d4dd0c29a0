"""Puts the sites of a run on one machine apart, with relays that hold each byte for half a round trip.

That is done to the traffic between etcd's members, and to every call that a coordinator makes or takes across
sites. The cells' proofs and the homes' messages are too many for a relay, and go as before.
"""

import asyncio
import multiprocessing
import shlex
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import tomli_w

from hushgrid.fleet.names import peer_name
from hushgrid.system.config import load_table
from hushgrid_etcd.config import MemberConfig
from hushgrid_etcd.process import PROGRAM_VARIABLE, find_etcd
from hushgrid_testbed.cluster.launcher import Launcher

_LOOPBACK = "127.0.0.1"
_STORES = {"coordinator": "ledger", "auditor": "log"}
_CHUNK_BYTES = 1 << 18


@contextmanager
def sites_apart(launcher: Launcher, round_trip_s: float) -> Iterator[None]:
    """Enter it before the launcher starts."""
    relays: dict[int, int] = {}
    for role, etcd in launcher.etcds.items():
        for number, member_file in enumerate(etcd.member_files):
            relays |= _move_the_raft_port(launcher, f"{role}-{number}", member_file)
    relays |= _dial_through_relays(launcher)
    relaying = multiprocessing.get_context("spawn").Process(target=_serve, args=(relays, round_trip_s / 2))
    relaying.start()
    try:
        yield
    finally:
        relaying.kill()
        relaying.join()


def _move_the_raft_port(launcher: Launcher, name: str, member_file: Path) -> dict[int, int]:
    """Returns the port that the other members dial, with the one that its etcd now listens on."""
    config, port = load_table(member_file, MemberConfig), launcher.ports.reserve()
    script, moved = member_file.with_name("etcd"), f"--listen-peer-urls={config.url(config.bind, port)}"
    script.write_text(f'#!/bin/sh\nexec {shlex.quote(find_etcd())} "$@" {moved}\n')
    script.chmod(0o700)
    launcher.programs[name].env[PROGRAM_VARIABLE] = str(script)
    return {config.address.peer_port: port}


def _dial_through_relays(launcher: Launcher) -> dict[int, int]:
    """Rewrites the servers' configs. Returns each relay's port, with its target's."""
    sites, relays = launcher.options.sites, dict[int, int]()

    def far(address: str) -> str:
        start, _, target = address.rpartition(":")
        relays[port := launcher.ports.reserve()] = int(target)
        return f"{start}:{port}"

    servers = {peer: address for peer, address in launcher.addresses.items() if peer.role != "host"}
    for server in servers:
        path, site = launcher.run.config(peer_name(server)), server.number % sites
        config = tomllib.loads(path.read_text())
        config["dial"] = {
            peer_name(peer): far(address)
            for peer, address in servers.items()
            if peer.number % sites != site and "coordinator" in (server.role, peer.role)
        }
        if store := config.get(_STORES.get(server.role, "")):
            store["endpoints"] = [
                url if at == site else far(url) for at, url in enumerate(store["endpoints"])
            ]
        path.write_text(tomli_w.dumps(config))
    return relays


def _serve(relays: dict[int, int], delay_s: float) -> None:
    async def serve() -> None:
        for port, target in relays.items():
            await asyncio.start_server(partial(_join, target, delay_s), _LOOPBACK, port)
        await asyncio.Event().wait()

    asyncio.run(serve())


async def _join(
    target: int, delay_s: float, caller: asyncio.StreamReader, back: asyncio.StreamWriter
) -> None:
    await asyncio.sleep(2 * delay_s)  # TCP's handshake
    try:
        called, on = await asyncio.open_connection(_LOOPBACK, target)
    except OSError:
        return back.close()
    await asyncio.gather(_carry(caller, on, delay_s), _carry(called, back, delay_s))


async def _carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay_s: float) -> None:
    def write(data: bytes) -> None:
        if not sink.is_closing():
            sink.write(data)

    with suppress(OSError):
        while data := await source.read(_CHUNK_BYTES):
            asyncio.get_running_loop().call_later(delay_s, write, data)
    await asyncio.sleep(delay_s)
    sink.close()
