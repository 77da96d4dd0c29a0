"""`hushgrid enroll`: everything that the enrolment authority does after `hushgrid init`.

These modules read the options and write the reports. `hushgrid.authority` does the work.
"""

import argparse
import itertools
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.settings import GENERATOR_RATING_KW
from hushgrid.cli.enroll import (
    certificates,
    chain,
    currency,
    joining,
    machines,
    members,
    nodes,
    overview,
    programme,
    rules,
    substations,
    terms,
    upgrades,
    upkeep,
    witnesses,
    zone,
)
from hushgrid.cli.etcd_options import AUDITOR_ETCD
from hushgrid.cli.ratings import add_rating_arguments, parse_rating
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.identity import CERTIFICATE_FILE

_SIGNING_NOTHING = {"invite": joining.invite, "serve": joining.serve, "backup": upkeep.back_up}
_TAKE_OTHER_STEPS_FIRST = ("chain", "hosts", "move", "new-chain", "replace-auditor-key")
_MAY_BAR_A_SUBSTATION = ("retire", "member", "rules", "recover", "list")

Change = Callable[[Deployment, argparse.Namespace], str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="DIR", help="made by `hushgrid init`")
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")

    def action(name: str, change: Change | None, summary: str) -> argparse.ArgumentParser:
        added = actions.add_parser(name, help=summary, description=summary)
        added.set_defaults(change=change)
        return added

    host = action("host", nodes.add_host, "add a host with its agents")
    hosts = action("hosts", nodes.add_hosts, "add many hosts at once, such as homes on their own connections")
    joining.add_invite_arguments(action("invite", None, "print invitations, for `hushgrid join`"))
    members.add_arguments(action("member", members.move_out, "show members, replace boxes, or move them"))
    joining.add_withdraw_arguments(
        action("withdraw", joining.withdraw, "end invitations that have not been used")
    )
    joining.add_serve_arguments(action("serve", None, "answer invitations and renewals, through the brokers"))
    coordinator = action("coordinator", nodes.add_coordinator, "add a coordinator")
    concentrator = action("concentrator", nodes.add_concentrator, "add concentrators, to run cells")
    auditor = action("auditor", nodes.add_auditor, "add a replica of the auditor")
    agents = action("agents", nodes.add_agents, "add homes or generators to a host")
    retire = action("retire", nodes.retire, "take agents out of the market, or a concentrator out of service")
    rate = action("rate", nodes.rate, "change the most that agents may bid, either way")
    rules.add_arguments(action("rules", rules.change, "change how many homes a fresh interval needs"))
    rules.add_outage_arguments(action("outage", rules.outage, "lower that share for some hours"))
    programme.add_arguments(
        action("programme", programme.change, "allow peak events, or show what is allowed")
    )
    upgrades.add_protocol_arguments(
        action("protocol", upgrades.protocol, "show which pass each cell speaks, or switch cells")
    )
    upgrades.add_updates_arguments(action("updates", upgrades.updates, "tell the boxes where releases are"))
    sites = action("sites", nodes.place_servers, "say at which site each server is")
    sites.add_argument("sites", nargs="+", metavar="SITE=SERVER,...", help="such as north=auditor-0,broker-0")
    inventory = action("inventory", machines.grow, "add the servers that an inventory's fleet lacks")
    inventory.add_argument("file", type=Path, metavar="FILE", help="see docs/inventory.md")
    change_terms = action("terms", terms.change, "change the fee or the envelopes, from midnight")
    terms.add_arguments(change_terms)
    substations.add_arguments(
        action("substations", substations.change, "say which one each home is behind, for reliefs")
    )
    currency.add_arguments(action("currency", currency.change, "name the currency that members see"))
    zone.add_arguments(action("zone", zone.change, "name the time zone of events, terms and pay"))
    change_chain = action("chain", chain.change, "change the deadline, or move the ledger or the log")
    chain.add_arguments(change_chain)
    chain.add_begin_arguments(
        action("new-chain", chain.begin, "give up the chain of records, and begin another")
    )
    chain.add_end_arguments(action("chain-end", chain.state_end, "say where an earlier chain ended"))
    renew = action("renew", certificates.renew, "issue a node a new certificate")
    revoke = action("revoke", certificates.revoke, "cut off everyone who holds a node's certificates")
    move = action("move", nodes.move, "change a node's address")
    brokers = action("brokers", nodes.place_brokers, "add a pair of NATS servers, or change a pair")
    action(
        "replace-auditor-key",
        certificates.replace_auditor_key,
        "make a new key for the auditor's replicas to share",
    )
    revoke_keys = action(
        "revoke-auditor-keys", certificates.revoke_auditor_keys, "end all of those keys but the newest"
    )
    recover = action(
        "recover", certificates.recover, "after restoring a backup: catch up with the nodes' directory"
    )
    action("hand-over", upkeep.hand_over, "let the service pass on a change that has waited for other steps")
    backup = action("backup", None, "copy DIR/authority safely, even while the service runs, and check it")
    backup.add_argument("--out", type=Path, required=True, metavar="FOLDER")
    upkeep.add_migrate_arguments(action("migrate", upkeep.migrate, "take over an earlier release's DIR"))
    action("list", None, "show every node")
    request = action("request", None, "on a node: make a key in DIR, and a request to send to the authority")
    # Gains: a key that a thief of the old one lacks (nothing to measure). Off so that a repeated request is
    # for the same key. Turn it on to change the key. See journal/design/identity.md.
    request.add_argument("--new-key", action="store_true", help="even if DIR has one; that is kept too")
    for command in (agents, renew, revoke, move):
        command.add_argument("node", metavar="NODE", help="such as host-3")
    brokers.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="of every server of the pair")
    brokers.add_argument("--pair", type=int, help="the one to change; default: add one")
    concentrator.add_argument(
        "--address", required=True, action="append", metavar="HOST:PORT", help="once for each"
    )
    for command in (brokers, concentrator):
        command.add_argument("--site", action="append", default=[], help="with several sites: once for each")
    for command in (coordinator, auditor, move):
        command.add_argument("--site", help="where the server is, if there are several sites")
    how_many = hosts.add_mutually_exclusive_group(required=True).add_argument
    how_many("--count", type=int, help="their keys are made here")
    how_many("--requests", type=Path, metavar="FOLDER", help="a host for each .csr file in it")
    hosts.add_argument("--homes", type=int, default=1, help="on each (default %(default)s)")
    host.add_argument("--address", metavar="HOST:PORT", help="with no broker: where others reach it")
    for command in (coordinator, auditor, move):
        command.add_argument("--address", required=True, metavar="HOST:PORT", help="where others reach it")
    for command in (host, hosts, agents):
        add_rating_arguments(command, "each home (default: as given to init)")
    for command in (host, agents):
        command.add_argument("--homes", type=int, default=0)
        command.add_argument("--generators", type=int, default=0)
        command.add_argument(
            "--generator-rating-kw",
            type=parse_rating,
            default=GENERATOR_RATING_KW,
            help="each generator's (default %(default)g)",
        )
    for command in (host, hosts, coordinator, concentrator, auditor, renew):
        command.add_argument("--days", type=float, default=CERTIFICATE_DAYS, help="default %(default)s")
    for command in (host, coordinator, concentrator, auditor, renew):
        keys = command.add_mutually_exclusive_group()
        keys.add_argument("--csr", type=Path, metavar="FILE", help="the node's request; it keeps its own key")
        if command is renew:
            # Gains: a key that a thief of the old one lacks (nothing to measure). Off because a change of key
            # takes more steps than a renewal. Turn it on if the key is lost or may be known. See
            # journal/design/identity.md.
            keys.add_argument("--new-key", action="store_true", help="otherwise its key stays the same")
    for command in (retire, rate):
        command.add_argument("agents", nargs="+", metavar="AGENTS", help="such as 17, 100-199 or host-3")
    add_rating_arguments(rate, "each agent", required=True)
    # Gains: older certificates end while the node goes on (nothing to measure). Off because a revocation
    # should shut the node out. Turn it on as the last step of a change of key.
    # See journal/design/identity.md.
    revoke.add_argument("--superseded", action="store_true", help="spare the newest certificate")
    for command in (revoke, revoke_keys):
        command.add_argument(
            "--compromised-since",
            type=int,
            metavar="INTERVAL",
            help="for an auditor's key: its outlooks from then on are void; default: the next to close. "
            "For a coordinator's superseded keys: all their posts are void",
        )
    for command in (revoke, revoke_keys, recover, change_chain):  # they accept it, and ignore it
        command.add_argument("--trust-clock", action="store_true", help=argparse.SUPPRESS)
    AUDITOR_ETCD.add_to(auditor)
    files: dict[str, Any] = {"type": Path, "nargs": "+", "action": "extend", "default": [], "metavar": "FILE"}
    recover.add_argument(
        "--directory", **files, help="nodes' directories, besides those of nodes that answer"
    )
    recover.add_argument("--certificate", **files, help=f"the {CERTIFICATE_FILE} of nodes certified since")
    # Gains: a recovery can finish without every certificate (nothing to measure). Off because those nodes are
    # out until they get new keys. Turn it on if a certificate can't be had. See journal/design/identity.md.
    recover.add_argument("--drop-unknown", action="store_true", help="end the keys that have no certificate")


def main(arguments: argparse.Namespace) -> int:
    if arguments.action == "request":
        print(certificates.request(arguments.folder, arguments.new_key))
        return 0
    if arguments.action in _SIGNING_NOTHING:
        _SIGNING_NOTHING[arguments.action](arguments)
        return 0
    if arguments.action == "member" and not arguments.move_out:
        members.show_or_invite(arguments)
        return 0
    return _change(arguments)


def _change(arguments: argparse.Namespace) -> int:
    action = arguments.action
    with opened(arguments.folder, to_migrate=action == "migrate") as deployment:
        register, cells_before = deployment.register, len(deployment.register.hosts.cells)
        saves = action != "list" or deployment.is_unfinished  # `list` too finishes what was cut short
        if saves and action not in ("recover", "migrate"):
            witnesses.check_against_nodes(deployment)
            register.put_back_later_fields()
        report = "" if action == "list" else arguments.change(deployment, arguments)
        if action in _TAKE_OTHER_STEPS_FIRST:
            deployment.hold_back()
        cut_short = [change for change in deployment.cut_short if change.report]
        changed = register.changed or deployment.is_unfinished
        if saves:
            deployment.save(action, report)
        else:
            deployment.folders.write_for_members()
        if saves and action != "migrate":  # for which the nodes are stopped
            witnesses.tell_auditor(deployment)
        follows_the_hold = action == "recover" or deployment.held_back < register.version
        is_held_back = bool(deployment.held_back) and (deployment.is_served or follows_the_hold)
        to_do = [*machines.write_folders(deployment, arguments)] if action == "inventory" else []
        to_do += overview.left_to_do(deployment)
        to_do += substations.left_to_do(deployment) if action in _MAY_BAR_A_SUBSTATION else []
    actions = action, *(change.action for change in cut_short)
    if changed and "replace-auditor-key" not in actions and not is_held_back:  # those need another order
        # Said first, because other nodes must know of a node or a key before they meet it.
        print(f"The directory is now at version {register.version}. {overview.how_it_travels(deployment)}")
    if (cells := len(register.hosts.cells)) > cells_before:
        print(f"The fleet now has {cells} cells. Hosts that have moved are told so by the nodes.")
    earlier = overview.cut_short(deployment, action)
    lines = overview.listing(deployment.authority_folder) if action == "list" else [report]
    sys.stdout.writelines(f"{line}\n" for line in itertools.chain(earlier, lines, to_do))
    return 0
