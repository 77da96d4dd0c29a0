"""The actions of `hushgrid enroll` that add, move and retire nodes and agents."""

import argparse

from hushgrid.authority.deployment import Deployment, NewAgents
from hushgrid.authority.sites import parse_site
from hushgrid.cli.enroll.rules import homes_for
from hushgrid.cli.enroll.values import named_agents, named_peer, read_request
from hushgrid.cli.etcd_options import AUDITOR_ETCD
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE
from hushgrid.fleet.broker_servers import server_name
from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE


def add_host(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, numbers = deployment.add_host(arguments.address, agents := _new_agents(arguments))
    return f"{_enrolled(peer, agents, numbers)}\n{_certify_new(deployment, peer, arguments)}"


def add_hosts(deployment: Deployment, arguments: argparse.Namespace) -> str:
    paths = sorted(arguments.requests.glob("*.csr")) if arguments.requests else []
    if (arguments.count or 0) > MAX_AGENTS:
        raise BadInput(f"a fleet can have {MAX_AGENTS} agents at most")
    requests = [*map(read_request, paths)] or [None] * (arguments.count or 0)
    rating_kw = deployment.settings.rating_of_a_home(arguments.rating_kw)
    peers = deployment.add_hosts(len(requests), arguments.homes, rating_kw)
    deployment.certify(dict(zip(peers, requests, strict=True)), arguments.days)
    fewest_homes = homes_for(deployment, deployment.register.servers.charter.min_share)
    return "\n".join(
        [
            *(f"{peer_name(peer)} is {path.name}" for peer, path in zip(peers, paths, strict=False)),
            f"Enrolled {peer_name(peers[0])} to {peer_name(peers[-1])}. "
            f"Copy {deployment.folders.of_node(peers[0])} and the like to the nodes.",
            f"Once they have all run, a fresh interval needs {fewest_homes:,} homes.",
        ]
    )


def add_concentrator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peers = [*map(deployment.add_concentrator, arguments.address)]
    _place_each(deployment, [*map(peer_name, peers)], arguments.site)
    if deployment.nodes("concentrator") == peers:  # the leader gives up its cells, even if these are down
        deployment.hold_back()
    return "\n".join(_certify_new(deployment, peer, arguments) for peer in peers)


def add_coordinator(deployment: Deployment, arguments: argparse.Namespace) -> str:
    return _add_server(deployment, deployment.add_coordinator(arguments.address), arguments)


def add_auditor(deployment: Deployment, arguments: argparse.Namespace) -> str:
    if etcd := AUDITOR_ETCD.read(arguments):
        if deployment.nodes("auditor"):
            raise BadInput(
                "the first replica fixed where the auditor's log is; leave out --auditor-etcd, "
                "or move the log with `chain --auditor-etcd`"
            )
        deployment.place_auditor_log(etcd)
    return _add_server(deployment, deployment.add_auditor(arguments.address), arguments)


def add_agents(deployment: Deployment, arguments: argparse.Namespace) -> str:
    peer, agents = named_peer(arguments.node), _new_agents(arguments)
    return _enrolled(peer, agents, deployment.add_agents(peer, agents))


def retire(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register = deployment.register
    if all(name.startswith("concentrator-") for name in arguments.agents):
        for name in arguments.agents:
            register.retire_concentrator(named_peer(name))
        return f"Retired {', '.join(arguments.agents)}. Other nodes take over its cells; then stop it."
    return f"Retired {deployment.retire(named_agents(register, arguments.agents))} agents."


def rate(deployment: Deployment, arguments: argparse.Namespace) -> str:
    agents = named_agents(deployment.register, arguments.agents)
    deployment.register.hosts.rate(agents, arguments.rating_kw)
    return f"Changed the rating of {len(agents)} agents."


def place_servers(deployment: Deployment, arguments: argparse.Namespace) -> str:
    site_of: dict[str, str] = {}
    for text in arguments.sites:
        site, _, names = text.partition("=")
        if not names:
            raise BadInput(f"{text!r} is not a site with its servers, such as north=auditor-0,broker-0")
        for name in names.split(","):
            if site_of.setdefault(name, site) != site:
                raise BadInput(f"{name} can't be at two sites")
    _place(deployment, site_of)
    return f"Placed {len(site_of)} servers. `list` shows every server's site."


def _place_each(deployment: Deployment, names: list[str], sites: list[str]) -> None:
    if len(sites) not in (0, len(names)):
        raise BadInput("give --site once for each address, in their order")
    _place(deployment, dict(zip(names, sites, strict=False)))


def _place(deployment: Deployment, site_of: dict[str, str]) -> None:
    """An etcd member that is not listed yet may be named, so that `chain` can then move a store to it."""
    servers = deployment.register.servers
    known = {name for group in servers.groups() for name in group.servers}
    for name in site_of:
        if name not in known and not name.startswith(("http://", "https://")):
            raise BadInput(f"{name!r} is not a server; `hushgrid enroll DIR list` shows those that there are")
    servers.place({name: parse_site(site) for name, site in site_of.items()})


def move(deployment: Deployment, arguments: argparse.Namespace) -> str:
    deployment.move(named_peer(arguments.node), arguments.address)
    if arguments.site:
        _place(deployment, {arguments.node: arguments.site})
    return f"{arguments.node} is now at {arguments.address}. Start it there with the new directory."


def place_brokers(deployment: Deployment, arguments: argparse.Namespace) -> str:
    had_brokers = deployment.has_brokers
    pair = deployment.place_brokers(arguments.addresses, arguments.pair)
    numbers = deployment.register.servers.brokers_of(pair)
    _place_each(deployment, [*map(server_name, numbers)], arguments.site)
    folders = " and ".join(str(deployment.folders.of_broker(number)) for number in numbers)
    if pair in deployment.register.servers.notes.waiting_pairs:
        then = "" if deployment.is_served else ", and you have run `serve` or `hand-over`"
        return (
            f"Copy {folders} to the servers of pair {pair}. "
            f"Cells move to it once they have all started{then}."
        )
    if had_brokers:
        when = "Now" if deployment.is_served else "Before you do,"
        return f"{when} copy {folders} to the servers of pair {pair}, and start those that are new."
    return (
        f"Then copy {folders} to the servers, and start them. Copy the directory, {TOKEN_FILE} and "
        f"{BROKER_AUTHORITY_FILE} to each host and coordinator, and restart them all between two gates."
    )


def _new_agents(arguments: argparse.Namespace) -> NewAgents:
    return NewAgents(
        arguments.homes, arguments.generators, arguments.rating_kw, arguments.generator_rating_kw
    )


def _enrolled(host: Peer, agents: NewAgents, numbers: range) -> str:
    roles = {"homes": numbers[: agents.homes], "generators": numbers[agents.homes :]}
    spans = [f"{role} {own[0]} to {own[-1]}" for role, own in roles.items() if own]
    rated = f" Each generator is rated {agents.generator_rating_kw:,.10g} kW." if agents.generators else ""
    return f"Enrolled {' and '.join(spans)} on {peer_name(host)}.{rated}"


def _add_server(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    if arguments.site:
        _place(deployment, {peer_name(peer): arguments.site})
    return _certify_new(deployment, peer, arguments)


def _certify_new(deployment: Deployment, peer: Peer, arguments: argparse.Namespace) -> str:
    deployment.certify({peer: read_request(arguments.csr)}, arguments.days)
    folder, beside = deployment.folders.of_node(peer), f", beside its {KEY_FILE}" if arguments.csr else ""
    return f"Copy {folder} to the node{beside}. Start it with: hushgrid {peer.role} {folder / CONFIG_FILE}"
