"""A running deployment of 800 cells at three sites.

The leader, its console, the auditor, a broker and both etcd clusters are real. Each site has a concentrator,
whose cells speak for their homes, as in `benchmarks.stand_ins`. Standby servers are listed, but not run.
"""

import contextlib
import math
import time
from pathlib import Path

from benchmarks.stand_ins.deployment import serial_of
from hushgrid.authority.deployment import opened
from hushgrid.authority.register import Newcomer
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid_testbed.scenario.ratings import USUAL_RATING_KW
from hushgrid_testbed.stand_in.keys import KeyFolder
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled, hushgrid
from tests.console.support import answers
from tests.ledger.support import Cluster
from tests.pages.cooperative import SERVERS, change_config
from tests.support import eventually, free_broker, free_port

CELLS, CELL_HOSTS = 800, 2
SITES = ("north", "south", "west")
_CONCENTRATORS = [f"concentrator-{number}" for number in range(len(SITES))]
_OPTIONS = f"--ledger etcd --cell-hosts {CELL_HOSTS} --period-s 10 --deadline-s 10"
_PRICES = "--wholesale-price 80 --price-floor 78 --price-cap 82"
"""So few prices make a pass cheap."""


class ManyCells:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self._keys = folder / "homes"
        ledger, log = (
            stack.enter_context(contextlib.closing(Cluster(folder / name, tls=False)))
            for name in ("ledger", "log")
        )
        options = [*_OPTIONS.split(), *_PRICES.split()]
        options += [f"--{role}=127.0.0.1:{free_port()}" for role in ("coordinator", "auditor")]
        for option, cluster in ("--etcd", ledger), ("--auditor-etcd", log):
            cluster.start(*range(len(SITES)))
            options += [f"{option}={url}" for url in cluster.ledger.endpoints]
        self.market = stack.enter_context(
            Enrolled(folder, 0, *options, "--broker", free_broker(), broker=True, island=False)
        )
        self._spread_the_servers(ledger, log)
        self._enrol_the_homes()
        config, address = self.market.machine(COORDINATOR) / "node.toml", f"127.0.0.1:{free_port()}"
        change_config(config, http={"listen": address})
        self._url = f"http://{address}"
        self.link = (
            f"{self._url}/?token={hushgrid('token', config, 'ana', '--role', 'operator')[1].split()[0]}"
        )
        self.start_concentrators()
        self.start_servers()

    def start_servers(self) -> None:
        self.market.start(*SERVERS)
        eventually(lambda: answers(self._url))

    def stop_servers(self) -> None:
        for name in SERVERS:
            self.market.stop(name)

    def start_concentrators(self) -> None:
        words = "proved", "0", str(self._keys), str(self.market.grid / "authority"), "node.toml"
        for name in _CONCENTRATORS:
            self.market.run(name, *words, program=("-m", "hushgrid_testbed.stand_in"))

    def stop_concentrators(self) -> None:
        for name in _CONCENTRATORS:
            self.market.stop(name)

    def _spread_the_servers(self, *stores: Cluster) -> None:
        places = []
        for number, site in enumerate(SITES):
            servers = [f"{role}-{number}" for role in ("coordinator", "auditor", "broker") if number < 2]
            places.append(f"{site}={','.join(servers + [each.ledger.endpoints[number] for each in stores])}")
        self.market.enroll(f"sites {' '.join(places)}")
        addresses = (f"--address 127.0.0.1:{free_port()} --site {site}" for site in SITES)
        self.market.enroll(f"concentrator {' '.join(addresses)}")

    def _enrol_the_homes(self) -> None:
        homes = range(CELLS * CELL_HOSTS)
        self.market.hand_out()
        with opened(self.market.grid) as deployment:
            keys = KeyFolder.make(self._keys, len(homes), deployment.register.directory.auditor.exchange_key)
            newcomers = [
                Newcomer(serial_of(host), own.signing_public, own.exchange_public, USUAL_RATING_KW)
                for host, own in enumerate(map(keys.of_a_first_home, homes))
            ]
            deployment.register.admit(newcomers, float(math.ceil(time.time()) + CERTIFICATE_DAYS * 86_400))
            deployment.register.save(deployment.authority_folder)
            for name in (AUDITOR, COORDINATOR, *_CONCENTRATORS):
                deployment.folders.write_whole_directory(self.market.machine(name))
