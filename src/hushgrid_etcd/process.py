"""The etcd program: where it is, how it is started, and how it is stopped."""

import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from hushgrid.system.errors import BadInput
from hushgrid_etcd import tether
from hushgrid_etcd.clients import ClientFiles
from hushgrid_etcd.config import MEMBER_NAME, MemberConfig

PROGRAM_VARIABLE = "HUSHGRID_ETCD"
CRASHED = 2
"""The exit code of a Go program after a panic or a fault, which is how etcd meets a broken database."""
_HANDOVER_S = 2.0
_KNOWN_SERIES = ("3.4.", "3.5.")
"""`raft_log` reads and writes the log of these. With one that is untested, it could lose records."""
_LOSING_WRITES = re.compile(r"3\.5\.[012]\b")
"""When one of these is killed, it may skip writes that it has confirmed."""
_REMEDY = (
    "install etcd 3.4, or 3.5 from 3.5.3 on (on Debian 12 or 13, `apt-get install etcd-server`),"
    f" or set {PROGRAM_VARIABLE} to its path"
)


def find_etcd() -> str:
    """Raises `BadInput` unless it is a version that the supervisor was written for."""
    wanted = os.environ.get(PROGRAM_VARIABLE) or "etcd"
    found = shutil.which(wanted)
    if found is None:
        raise BadInput(f"can't find the program {wanted!r}: {_REMEDY}")
    program = str(Path(found).absolute())
    version = _version(program)
    if not version.startswith(_KNOWN_SERIES):
        raise BadInput(f"{program} is etcd {version}, whose files hushgrid does not know: {_REMEDY}")
    if _LOSING_WRITES.match(version):
        raise BadInput(f"{program} is etcd {version}, which can lose writes: {_REMEDY}")
    return program


def member_name(number: int) -> str:
    return f"member-{number}"


def start_etcd(
    config: MemberConfig,
    folder: Path,
    client_port: int,
    flags: Sequence[str],
    lock: int,
    clients: ClientFiles | None,
) -> subprocess.Popen[bytes]:
    command = [find_etcd(), f"--data-dir={folder}", *_flags(config, client_port, clients), *flags]
    return subprocess.Popen(
        [sys.executable, "-I", "-S", tether.__file__, str(os.getpid()), *command],
        stdin=subprocess.DEVNULL,
        env=_environment(),
        pass_fds=[lock],
    )


def stop_etcd(etcd: subprocess.Popen[bytes], *, hand_over: bool) -> None:
    """On SIGTERM an etcd leader passes on the lead, which spares the others an election."""
    etcd.send_signal(signal.SIGTERM if hand_over else signal.SIGKILL)
    try:
        etcd.wait(_HANDOVER_S)
    except subprocess.TimeoutExpired:
        etcd.kill()
        etcd.wait()


def _version(program: str) -> str:
    try:
        answer = subprocess.check_output([program, "--version"], stdin=subprocess.DEVNULL, env=_environment())
    except (OSError, subprocess.CalledProcessError) as error:
        raise BadInput(f"can't learn the version of {program} ({error}): {_REMEDY}") from error
    stated = re.search(r"etcd Version: (\S+)", answer.decode(errors="replace"))
    if stated is None:
        raise BadInput(f"{program} does not say that it is etcd: {_REMEDY}")
    return stated[1]


def _environment() -> dict[str, str]:
    environment = {key: value for key, value in os.environ.items() if not _configures_etcd(key)}
    environment.setdefault("RES_OPTIONS", "timeout:1")  # a dial to a peer has 1.5 s, with its look-up
    if os.uname().machine == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _configures_etcd(variable: str) -> bool:
    return variable.startswith("ETCD_") or variable.upper() in ("HTTP_PROXY", "HTTPS_PROXY")


def _flags(config: MemberConfig, client_port: int, clients: ClientFiles | None) -> list[str]:
    settings = {
        "name": member_name(config.number),
        "listen-client-urls": config.url(config.bind, client_port),
        "advertise-client-urls": config.client_urls[config.number],
        "listen-peer-urls": config.url(config.bind, config.address.peer_port),
        "initial-advertise-peer-urls": config.peer_urls[config.number],
        "election-timeout": config.election_ms,
        "heartbeat-interval": config.election_ms // 10,
        "pre-vote": "true",  # a member that returns does not unseat a healthy leader
        "strict-reconfig-check": "false",  # it holds up each join by 5 s, and only guards availability
        "quota-backend-bytes": int(config.quota_gib * 2**30),
        "max-request-bytes": 10 << 20,  # sealed totals: 15 kB for each generator, if the ladder is the grid
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 1000,
        "snapshot-count": 2000,  # the default would hold 100,000 records in memory
        "logger": "zap",
        "log-level": "error",
    }
    if config.ca_file:
        files = {
            "trusted-ca-file": config.ca_file,
            "cert-file": config.cert_file,
            "key-file": config.key_file,
        }
        for side in ("", "peer-"):
            settings |= {side + key: file for key, file in files.items()} | {
                side + "client-cert-auth": "true"
            }
        # A peer is known by its certificate's name, not by the address that it dials from, which NAT changes.
        settings |= {"peer-cert-allowed-cn": MEMBER_NAME, "experimental-peer-skip-client-san-verification": 1}
    if clients:
        settings |= {"trusted-ca-file": clients.trusted, "client-crl-file": clients.revoked}
    return [f"--{key}={value}" for key, value in settings.items()]
