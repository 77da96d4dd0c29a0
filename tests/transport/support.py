"""A small provisioned fleet, and real peers on real sockets that share one event loop."""

import dataclasses
import os
import socket
import ssl
import subprocess
from collections import Counter

import msgspec
import numpy as np
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import certificate_pem
from hushgrid.fleet.broker_servers import Server
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer
from hushgrid.services.concentrator.config import ConcentratorConfig
from hushgrid.services.host.config import HostConfig
from hushgrid.system import tcp
from hushgrid.system.addresses import parse_address
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.config import NodeConfig, load_config
from hushgrid.transport.links import Links
from hushgrid.transport.membership import FileMembership
from hushgrid_testbed.cluster.brokers import broker_argv
from hushgrid_testbed.cluster.provision import provision
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.support import eventually, free_port

HOST_0, HOST_1, HOST_2 = (Peer("host", number) for number in range(3))
COORDINATOR = Peer("coordinator", 0)
AUDITOR = Peer("auditor", 0)


class BareCoordinatorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "coordinator"


class BareAuditorConfig(NodeConfig, frozen=True, kw_only=True):
    role = "auditor"


def free_addresses(count, ip="127.0.0.1"):
    return [f"{ip}:{free_port()}" for _ in range(count)]


def small_fleet(hosts=3, agents=12):
    numbers = np.arange(agents, dtype=np.int32)
    return Fleet(
        1, b"s" * 32, -10.0, 99.0, 1, hosts, numbers % hosts, numbers < 2, numbers != 5, numbers // 5
    )


def provision_small(
    folder, brokers=(), hosts=3, agents=12, coordinators=1, ip="127.0.0.1", concentrators=0, **sizes
):
    configs = [HostConfig(number=number) for number in range(hosts)]
    configs += [BareCoordinatorConfig(number=number) for number in range(coordinators)]
    configs += [ConcentratorConfig(number=number) for number in range(concentrators)]
    configs += [BareAuditorConfig(number=0)]
    nodes = list(zip(free_addresses(len(configs), ip), configs, strict=True))
    return provision(folder, small_fleet(hosts, agents), nodes, brokers, **sizes)


def config_of(made, peer, **changes):
    kind = {
        "host": HostConfig,
        "coordinator": BareCoordinatorConfig,
        "auditor": BareAuditorConfig,
        "concentrator": ConcentratorConfig,
    }[peer.role]
    config = msgspec.structs.replace(load_config(made.config_path(peer), kind), **changes)
    config.data_dir.mkdir(exist_ok=True)
    return config


def next_version(directory, **changes):
    fleet = dataclasses.replace(directory.fleet, version=directory.fleet.version + 1)
    return dataclasses.replace(directory, fleet=fleet, **changes)


def new_keys(folder, made, peer, *, issuer=None, days=1.0):
    """Keys that trust the fleet's authority, whoever issued them."""
    issuer, key = issuer or made.authority, Ed25519PrivateKey.generate()
    write_keys(folder, issuer, issuer.issue(peer, key.public_key(), days), key, durable=False)
    if issuer is not made.authority:
        with (folder / "authority.crt").open("ab") as trusted:
            trusted.write(certificate_pem(made.authority.certificate))
    return folder


class End:
    """One node's links, and what they reported."""

    def __init__(self, loop, config):
        self.frames, self.events, self.dropped = [], [], Counter()
        self.used_s, self.cut_off = Counter(), set()
        self.membership = FileMembership(config)
        self.address = parse_address(config.listen or self.membership.directory.address(config.peer))
        self._listener = None if self.membership.directory.brokers else tcp.listen(*self.address)
        if self._listener is None:
            self.links = BrokerLinks(loop, config, self.membership, self)
        else:
            self.links = Links(loop, config, self.membership, self._listener, self)
        self.open, self.back = True, []

    def frame(self, peer, frame):
        self.frames.append((peer, bytes(frame)))

    def connected(self, peer):
        self.events.append(("up", peer))

    def is_back(self, peer):
        self.back.append(peer)

    def disconnected(self, peer):
        self.events.append(("down", peer))

    def drop(self, reason, peer):
        self.dropped[reason] += 1

    def used(self, peer, cpu_s):
        self.used_s[peer] += cpu_s

    def is_cut_off(self, peer):
        return peer in self.cut_off

    def close(self):
        if self.open:
            self.open = False
            self.links.close()
            if self._listener:
                self._listener.close()

    def vanish(self):
        """From a broker, with no goodbye."""
        self.open = False
        self.links._client.close()


class Network:
    def __init__(self, folder, brokers=(), **sizes):
        self.made = provision_small(folder, brokers, **sizes)
        self.loop, self._ends, self.closing, self._errors = uvloop.new_event_loop(), [], [], []
        self.loop.set_exception_handler(lambda _, context: self._errors.append(context))

    def start(self, peer, **changes):
        self._ends.append(End(self.loop, config_of(self.made, peer, **changes)))
        return self._ends[-1]

    def until(self, condition):
        return eventually(condition, 60, self.step)

    def step(self):
        self.loop.call_later(0.005, self.loop.stop)
        self.loop.run_forever()
        for end in self._ends:
            if end.open:
                end.membership.refresh()
                end.links.tick()
        assert not self._errors

    def call(self, end, source="127.0.0.1"):
        """A plain socket to a node."""
        self.closing.append(socket.create_connection(end.address, source_address=(source, 0)))
        return self.closing[-1]

    def call_securely(self, end, context):
        """A socket that has done its half of the handshake, and may then write anything."""
        secure = context.wrap_socket(self.call(end), do_handshake_on_connect=False)
        self.closing.append(secure)
        secure.setblocking(False)

        def shaken():
            try:
                secure.do_handshake()
            except ssl.SSLWantReadError:
                return False
            except OSError:
                pass
            return True

        self.until(shaken)
        return secure

    def call_as(self, end, peer, keys=None):
        return self.call_securely(end, Identity(keys or self.made.config_path(peer).parent, peer).dialling)

    def close(self):
        for closable in self._ends + self.closing:
            closable.close()
        self.step()
        self.loop.close()


class Brokered(Network):
    def __init__(self, folder, **sizes):
        self.servers = [Server(*free_addresses(2)) for _ in range(2)]
        super().__init__(folder, self.servers, **sizes)
        self.brokers = [self.start_broker(number) for number in range(2)]

    def start_broker(self, number):
        config = self.made.folder / f"broker-{number}/nats.conf"
        return subprocess.Popen(broker_argv(config), stderr=subprocess.DEVNULL)

    def reaches(self, sender, receiver):
        """Sends until one arrives."""
        frame, peer = os.urandom(8), receiver.membership.identity.credential.peer
        self.until(lambda: sender.links.send(peer, frame) or frame in dict(map(reversed, receiver.frames)))

    def keys(self, peer):
        return self.made.config_path(peer).parent

    def close(self):
        super().close()
        for broker in self.brokers:
            broker.kill()
            broker.wait()


def drawn_fleet(draw, seed, hosts, sizes, links):
    """Returns a fleet in which each host has two runs of agents. If `links` is 0, no graph is imposed."""
    host = np.concatenate([np.repeat(np.arange(hosts), draw.choice(sizes, hosts)) for _ in range(2)])
    return make_fleet(
        host == 0,
        host,
        0.0,
        1.0,
        seed,
        active=draw.random(len(host)) < 0.9,
        cohort=np.sort(draw.integers(3, size=len(host), dtype=np.int32)),
        links=draw.integers(hosts, size=(links, 2), dtype=np.int32) if links else None,
    )
