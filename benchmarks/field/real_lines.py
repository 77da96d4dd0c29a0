"""Really delays and drops the packets between homes and their brokers, so that TCP has to mend the loss.

An injected loss drops one message, and the next gets through. A real one holds up all that follows it on
that connection. The run has a network namespace of its own, in which those packets pass through a tunnel.
It needs `unshare`, `ip`, `nft` and `ss`.
"""

import fcntl
import multiprocessing
import os
import random
import re
import select
import struct
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from hushgrid_testbed.cluster.launcher import Launcher

ONE_WAY_MS = 30.0
FAULTS = dict.fromkeys(("delay_ms", "jitter_ms", "loss", "duplicate", "reorder", "control_loss"), 0.0)
"""In place of the scenario's, on lines that have their own."""
FAULTS["far_ms"] = 600 - 2 * ONE_WAY_MS

_IS_APART = "HUSHGRID_HAS_ITS_OWN_NETWORK"
_TUNSETIFF, _PLAIN_TUNNEL_WITH_QUEUES = 0x400454CA, 0x1101
_RELAYS = 4
_SET_UP = """
ip link set lo up mtu 1500
ip link set lines up mtu 1500 txqueuelen 30000
for setting in route_localnet=1 accept_local=1 rp_filter=0; do
    sysctl -q net.ipv4.conf.all.$setting net.ipv4.conf.lines.$setting
done
ip route add default dev lines table 1
ip rule add pref 1 fwmark 1 lookup 1
ip rule add pref 2 lookup local
ip rule del pref 0
nft -f - <<END
table ip lines {
    set servers { type inet_service; }
    chain out {
        type route hook output priority 0;
        tcp sport @servers accept
        tcp dport @servers accept
        tcp sport { $BROKERS } meta mark set 1
        tcp dport { $BROKERS } meta mark set 1
    }
}
END
"""


def go_apart() -> None:
    """Starts this program again in a network namespace of its own, unless it is in one."""
    if _IS_APART not in os.environ:
        as_oneself = ["--map-current-user", "--keep-caps"] if os.getuid() else []
        again = ["unshare", "--net", *as_oneself, *sys.orig_argv]
        os.execvpe(again[0], again, os.environ | {_IS_APART: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextmanager
def real_lines(launcher: Launcher, loss: float) -> Iterator[Callable[[], None]]:
    """Enter it before the launcher starts. What it yields finds the servers' links, which are spared."""
    queues = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(_RELAYS)]
    for queue in queues:
        fcntl.ioctl(queue, _TUNSETIFF, struct.pack("16sH22x", b"lines", _PLAIN_TUNNEL_WITH_QUEUES))
    brokers = [broker.address.rpartition(":")[2] for broker in launcher.brokers]
    subprocess.run(["sh", "-ec", _SET_UP], env=os.environ | {"BROKERS": ",".join(brokers)}, check=True)
    relays = [multiprocessing.Process(target=_relay, args=(queue, loss), daemon=True) for queue in queues]
    for relay in relays:
        relay.start()
    try:
        yield lambda: _spare_the_servers(launcher, brokers)
    finally:
        for relay in relays:
            relay.kill()


def _spare_the_servers(launcher: Launcher, brokers: list[str]) -> None:
    if launcher.records:
        return
    programs = launcher.programs.values()
    servers = {str(launcher.nodes.pid(each.name)) for each in programs if each.role != "host"}
    to_a_broker = " or ".join(f"dport = :{port}" for port in brokers)
    listed = subprocess.run(["ss", "-tnpH", to_a_broker], capture_output=True, text=True, check=True).stdout
    if ports := [port for port, pid in re.findall(r":(\d+) .*pid=(\d+)", listed) if pid in servers]:
        subprocess.run(["nft", f"add element ip lines servers {{ {','.join(ports)} }}"], check=True)


def _relay(queue: int, loss: float) -> None:
    under_way = deque[tuple[float, bytes]]()
    while True:
        select.select([queue], [], [], max(0.001, under_way[0][0] - time.monotonic()) if under_way else None)
        now = time.monotonic()
        with suppress(BlockingIOError):
            for _ in range(1000):
                packet = os.read(queue, 2048)
                if random.random() >= loss:
                    under_way.append((now + ONE_WAY_MS / 1000, packet))
        while under_way and under_way[0][0] <= now:
            os.write(queue, under_way.popleft()[1])
