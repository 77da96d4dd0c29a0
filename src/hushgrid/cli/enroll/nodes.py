"""The actions of `hushgrid enroll` that add, move and retire nodes and agents."""

import argparse

from hushgrid.authority.deployment import Deployment
from hushgrid.cli.enroll.values import named_agents, named_peer, read_request
from hushgrid.cli.etcd_options import AUDITOR_ETCD
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE


def add_host(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer = deployment.add_host(arguments.address)
    agents = _enrol_agents(deployment, peer, arguments)
    return f"{agents}\n{_certify_new(deployment, peer, arguments)}"


def add_hosts(deployment: Deployment, arguments: argparse.Namespace) -> str:
    paths = sorted(arguments.requests.glob("*.csr")) if arguments.requests else []
    requests = [*map(read_request, paths)] or [None] * (arguments.count or 0)
    rating_kw = arguments.rating_kw or deployment.settings.home_rating_kw
    peers = deployment.add_hosts(len(requests), arguments.homes, rating_kw)
    deployment.certify(dict(zip(peers, requests, strict=True)), arguments.days)
    fewest_homes = deployment.register.directory.fleet.fewest_homes
    return "\n".join(
        [
            *(f"{peer_name(peer)} is {path.name}" for peer, path in zip(peers, paths, strict=False)),
            f"Enrolled {peer_name(peers[0])} to {peer_name(peers[-1])}. "
            f"Copy {deployment.folders.of_node(peers[0])} and the like to the nodes.",
            f"Their homes count at once: a fresh interval now needs {fewest_homes:,}.",
        ]
    )


def add_concentrator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _certify_new(deployment, deployment.add_concentrator(arguments.address), arguments)


def add_coordinator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _certify_new(deployment, deployment.add_coordinator(arguments.address), arguments)


def add_auditor(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if etcd := AUDITOR_ETCD.read(arguments):
        if deployment.nodes("auditor"):
            raise BadInput("the first replica fixed where the auditor's log is; leave out --auditor-etcd")
        deployment.place_auditor_log(etcd)
    return _certify_new(deployment, deployment.add_auditor(arguments.address), arguments)


def add_agents(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _enrol_agents(deployment, named_peer(arguments.node), arguments)


def retire(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register = deployment.register
    if all(name.startswith("concentrator-") for name in arguments.agents):
        for name in arguments.agents:
            register.retire_concentrator(named_peer(name))
        return f"Retired {', '.join(arguments.agents)}. Other nodes take over its cells; then stop it."
    return f"Retired {deployment.retire(named_agents(register, arguments.agents))} agents."


def rate(deployment: Deployment, arguments: argparse.Namespace) -> str:
    agents = named_agents(deployment.register, arguments.agents)
    deployment.register.rate(agents, arguments.rating_kw)
    return f"Changed the rating of {len(agents)} agents."


def change_rules(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.register.change_fleet(min_share=arguments.min_share)
    return f"A fresh interval now needs {deployment.register.directory.fleet.fewest_homes} homes."


def move(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.move(named_peer(arguments.node), arguments.address)
    return f"{arguments.node} is now at {arguments.address}. Start it there with the new directory."


def place_brokers(deployment: Deployment, arguments: argparse.Namespace) -> str:
    had_brokers = deployment.has_brokers
    pair = deployment.place_brokers(arguments.addresses, arguments.pair)
    folders = " and ".join(
        str(deployment.folders.of_broker(number)) for number in deployment.register.brokers_of(pair)
    )
    if had_brokers:
        return f"Before you do, copy {folders} to the servers of pair {pair}, and start those that are new."
    return (
        f"Then copy {folders} to the servers, and start them. Copy the directory, {TOKEN_FILE} and "
        f"{BROKER_AUTHORITY_FILE} to each host and coordinator, and restart them all between two gates."
    )


def _enrol_agents(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    homes, generators = deployment.add_agents(
        peer, arguments.homes, arguments.generators, arguments.rating_kw, arguments.generator_rating_kw
    )
    roles = {"homes": homes, "generators": generators}
    spans = [f"{role} {numbers[0]} to {numbers[-1]}" for role, numbers in roles.items() if numbers]
    rated = f" Each generator is rated {arguments.generator_rating_kw:,g} kW." if generators else ""
    return f"Enrolled {' and '.join(spans)} on {peer_name(peer)}.{rated}"


def _certify_new(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    deployment.certify({peer: read_request(arguments.csr)}, arguments.days)
    folder, beside = deployment.folders.of_node(peer), f", beside its {KEY_FILE}" if arguments.csr else ""
    return f"Copy {folder} to the node{beside}. Start it with: hushgrid {peer.role} {folder / CONFIG_FILE}"
