"""Puts a real `hushgrid home` in the place of a run's last emulator, with a meter on a real MQTT broker.

Its only device is a base load, whose bid the scenario can know in advance. No fault is injected into it: it
never crashes, and what it sends is neither lost nor delayed. What is sent to it is.
"""

import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import paho.mqtt.client as mqtt
import tomli_w

from hushgrid.market.bids import Bids, Row
from hushgrid.services.host.config import HostConfig
from hushgrid.transport.config import load_config, write_config
from hushgrid.transport.runtime import WORKER
from hushgrid_testbed.cluster.launcher import Launcher

REAL_HOME = 0

_LOAD_KW = 0.8
_READING_EVERY_S = 0.05
_ONCE_RELEASED = 'until [ -e "$0" ]; do sleep 0.05; done; exec "$@"'


def with_the_real_home(bids: Bids) -> Bids:
    own = Bids.from_rows([Row(REAL_HOME, "base", _LOAD_KW, _LOAD_KW, 0.0, 0.0)])
    return bids.select(bids.agent != REAL_HOME).joined(own)


def clearing_cpu_s(launcher: Launcher) -> float:
    """So far, on the node's thread and its worker. The meter's readings have threads of their own."""
    pid, used_ns = launcher.nodes.pid(f"host-{launcher.host[REAL_HOME]}"), 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # it has ended
            if thread.name == str(pid) or (thread / "comm").read_text().strip() == WORKER:
                used_ns += int((thread / "schedstat").read_text().split()[0])
    return used_ns / 1e9


@contextmanager
def real_home(launcher: Launcher) -> Iterator[None]:
    """Enter it before the launcher starts."""
    run, port = launcher.run, launcher.ports.reserve()
    program = launcher.programs[f"host-{launcher.host[REAL_HOME]}"]
    node_file = run.config(f"host-{REAL_HOME}")
    config = load_config(node_file, HostConfig)
    write_config(node_file, msgspec.structs.replace(config, data_dir=run.disk(program.name)))
    home_file = node_file.with_name("home.toml")
    home_file.write_text(
        tomli_w.dumps({"host": node_file.name, "mqtt": {"port": port}, "devices": {"base": {}}})
    )
    home = [sys.executable, "-m", "hushgrid.cli", "home", str(home_file), "--quiet"]
    program.argv = ["sh", "-c", _ONCE_RELEASED, str(run.released), *home]
    run.loaded(program.name).touch()
    with _meter(port):
        yield


@contextmanager
def _meter(port: int) -> Iterator[None]:
    mosquitto = shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")
    if mosquitto is None:
        sys.exit("the real home needs the Debian package mosquitto: run tools/system-packages.sh")
    client, stopped = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2), threading.Event()

    def report() -> None:
        while not stopped.wait(_READING_EVERY_S):
            client.publish("hushgrid/home/base/power_kw", _LOAD_KW)

    with subprocess.Popen([mosquitto, "-p", str(port)], stderr=subprocess.DEVNULL) as broker:
        try:
            client.reconnect_delay_set(0.05, 0.05)
            client.connect_async("127.0.0.1", port)
            client.loop_start()
            threading.Thread(target=report, daemon=True).start()
            yield
        finally:
            stopped.set()
            broker.kill()
            client.loop_stop()
