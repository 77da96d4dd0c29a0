"""`hushgrid join`: turn an invitation into a home that is ready to run.

The key is on disk before anything is asked, and `node.toml` follows the files that it needs. So whatever
cuts a join short, the same command in the same folder finishes it.
"""

import argparse
import asyncio
import contextlib
import os
import ssl
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.storage import AUTHORITY_KEY_FILE
from hushgrid.devices.phases import Fuse
from hushgrid.fleet.broker_access import BROKER_AUTHORITY_FILE, TOKEN_FILE, answer_subject, beacon_subject
from hushgrid.fleet.daily_secret import DailySecret
from hushgrid.fleet.directory import BadDirectory, open_directory
from hushgrid.fleet.identity import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    KEY_FILE,
    Identity,
    date_problem,
    read_certificate,
)
from hushgrid.fleet.invitations import GRACE_S, Credentials, Invitation, Refusal, Request, invited_name
from hushgrid.fleet.key_files import own_key
from hushgrid.fleet.names import peer_name
from hushgrid.services.home.first_file import HOME_FILE, first_file, parse_fuse
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.pending_join import INVITATION_FILE
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file, sync
from hushgrid.system.process import locked
from hushgrid.transport.beacon import OVERDUE_S
from hushgrid.transport.broker_links import brokers_of, credentials
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE, load_config, write_config
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.nats import trusting

_BEACON_WITHIN_S = OVERDUE_S
_ASK_FUSE = "The house's main fuse, as phases x amps, such as 3x25 or 1x63, or Enter if you have no car: "
_AGAIN = "Run the same command again later"


class _NotEnrolled(BadInput):
    """And that is certain, so a key that was made for it can go."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("invitation", metavar="INVITATION", help="from your cooperative's board, or a file that holds it")
    add("--dir", type=Path, default=Path(), help="for the home's keys and config (default: this folder)")
    add(
        "--sunspec",
        action="append",
        default=[],
        metavar="HOST[:PORT[/UNIT]]",
        help="a battery or an inverter",
    )
    add(
        "--meter-includes",
        nargs="*",
        metavar="DEVICE",
        help="the devices that the house's meter also measures, such as car (default: ask)",
    )
    add("--fuse", metavar="PHASESxAMPS", help="the house's main fuse, such as 3x25 (default: ask)")
    add("--page", nargs="?", const="0.0.0.0:8480", metavar="HOST:PORT", help="serve the home's own page")
    add("--wait-s", type=float, default=60.0, help="for the board's answer (default %(default)g)")


def main(arguments: argparse.Namespace) -> int:
    invitation, folder = _read_invitation(arguments.invitation), arguments.dir
    had_file = os.path.exists(folder / HOME_FILE)  # noqa: PTH110, which raises if the folder is another's
    ask_includes = partial(_ask_includes, arguments.meter_includes)
    fuse = None if had_file else _ask_fuse(arguments.fuse)
    home_file = "" if had_file else first_file(arguments.sunspec, arguments.page, ask_includes, fuse)
    try:
        with _own_folder(folder):
            _refuse_anothers_folder(folder, invitation)
            if not (folder / CONFIG_FILE).exists():
                asyncio.run(join_into(folder, invitation, arguments.wait_s))
            if not (folder / HOME_FILE).exists():
                replace_file(folder / HOME_FILE, home_file.encode(), private=True)
    except OSError as error:
        raise BadInput(
            f"{error.filename or folder}: {error.strerror}. Fix that, and run this again"
        ) from error
    config = load_config(folder / CONFIG_FILE, HostConfig)
    print(f"Joined as {peer_name(config.peer)}. {folder / KEY_FILE} never leaves this machine.", flush=True)
    if (folder / INVITATION_FILE).exists():
        print("That is pending until a record counts its bid. If need be, it joins again by itself.")
    print(asyncio.run(_check_connection(config, arguments.wait_s)))
    if had_file:
        print(f"Kept {folder / HOME_FILE} as it was.")
    elif not arguments.sunspec:
        print(f"Describe your devices in {folder / HOME_FILE}. So far it expects only a meter, over MQTT.")
    if not had_file and fuse is None:
        print("Before you add a car, give `main_fuse` in that file.")
    if "[devices.base" in home_file:
        print("Name each device that you add in the meter's `includes`, if that also measures it.")
    if arguments.page and not had_file:
        print(f"The page's password is in {folder / HOME_FILE}.")
    print(f"Start: hushgrid box home {folder / HOME_FILE}")
    return 0


def _ask_fuse(given: str | None) -> Fuse | None:
    """Only somebody at a terminal is asked, and is asked again after a slip."""
    if given is not None:
        return parse_fuse(given)
    with contextlib.suppress(EOFError):
        while sys.stdin.isatty() and (text := input(_ASK_FUSE).strip()):
            try:
                return parse_fuse(text)
            except BadInput as error:
                print(error)
    return None


def _ask_includes(given: list[str] | None, found: list[str], has_a_meter: bool) -> list[str] | None:
    """Returns None if there is no answer. Only somebody at a terminal is asked."""
    if given is not None or not sys.stdin.isatty():
        return given
    if not has_a_meter:
        print("Skip this unless a meter for the house reports over MQTT.")
    print(
        f"Which devices does the house's meter also measure, such as {' '.join(found or ['car', 'battery'])}?"
    )
    try:
        otherwise = "for all of those" if found and has_a_meter else "to skip"
        names = input(f"Their names, or `none`, or Enter {otherwise}: ").lower().replace(",", " ").split()
    except EOFError:
        return None
    return [] if names == ["none"] else names or None


def _refuse_anothers_folder(folder: Path, invitation: Invitation) -> None:
    """Its certificates and its token would be written over."""
    if any(os.path.lexists(folder / name) for name in (CERTIFICATE_FILE, CONFIG_FILE)):
        if read_certificate(folder / CERTIFICATE_FILE).serial_number != invitation.grant.number:
            raise BadInput(f"{folder.absolute()} holds an enrolled node already; give another --dir")
    elif any(os.path.lexists(folder / name) for name in (AUTHORITY_KEY_FILE, BROKER_AUTHORITY_FILE)):
        raise BadInput(f"{folder.absolute()} holds an authority's or a broker's files; give another --dir")


def _read_invitation(given: str) -> Invitation:
    with contextlib.suppress(OSError, ValueError):
        given = Path(given).read_text(errors="replace")
    return Invitation.parse(given)


@contextlib.contextmanager
def _own_folder(folder: Path) -> Iterator[None]:
    """A join that is refused leaves it as it was."""
    made = [each for each in (folder, *folder.parents) if not each.exists()]
    with locked(folder):
        had_key = os.path.lexists(folder / KEY_FILE)
        for each in made:
            sync(each.parent)
        try:
            yield
        except _NotEnrolled:
            if not had_key:
                (folder / KEY_FILE).unlink(missing_ok=True)
                with contextlib.suppress(OSError):
                    for each in made:
                        each.rmdir()
            raise


async def join_into(folder: Path, invitation: Invitation, wait_s: float) -> None:
    given = await _ask(invitation, own_key(folder), wait_s)
    DailySecret(folder).begin(time.time())
    replace_file(folder / AUTHORITY_FILE, given.authority_certificate)
    replace_file(folder / CERTIFICATE_FILE, given.certificate)
    replace_file(folder / DIRECTORY_FILE, given.directory)
    replace_file(folder / BROKER_AUTHORITY_FILE, invitation.broker_authority.encode())
    replace_file(folder / TOKEN_FILE, given.token.encode(), private=True)
    replace_file(folder / INVITATION_FILE, invitation.text().encode(), private=True)
    write_config(folder / CONFIG_FILE, HostConfig(number=given.host, timetable=given.timetable, renews=True))


async def _ask(invitation: Invitation, key: Ed25519PrivateKey, wait_s: float) -> Credentials:
    grant, name = invitation.grant, invited_name(invitation.grant.number)
    try:
        context = trusting(invitation.broker_authority)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise _NotEnrolled("this invitation is forged: it holds no certificate for the brokers") from error
    with Visit(invitation.brokers, lambda: (context, invitation.token), answer_subject(name)) as visit:
        answer = await visit.ask(name, Request.make(key, invitation), invitation.authority_key, key, wait_s)
    match answer:
        case Credentials():
            return answer
        case Refusal(reason, is_final=True):
            raise _NotEnrolled(reason)
        case Refusal(reason):
            raise BadInput(f"{reason}. {_AGAIN}")
    if visit.has_connected:
        raise BadInput(f"the broker is up, but the board's enrolment service did not answer. {_AGAIN}")
    if time.time() > grant.expires_at + GRACE_S:
        raise _NotEnrolled(grant.expired)
    if visit.is_refused:
        raise _NotEnrolled("the brokers refuse this invitation: it is forged, or was misused. Ask the board")
    raise _NotEnrolled(f"can't reach a broker ({_failures(visit)}). Check the network and the clock")


async def _check_connection(config: HostConfig, wait_s: float) -> str:
    """With the home's own token, at its own cell's brokers."""
    identity = Identity(config.keys, config.peer, direct=False)
    if problem := date_problem(identity.certificate, time.time()):
        raise BadInput(problem)
    try:
        directory = open_directory(config.directory.read_bytes(), identity.authority)
    except (OSError, BadDirectory) as error:
        raise BadInput(f"{config.directory}: can't use it as the directory: {error}") from error
    servers = brokers_of(config, directory, 0)
    beacon = beacon_subject(directory.fleet.cell_number, "*")
    give_up_at = time.monotonic() + wait_s
    with Visit(servers, partial(credentials, config.keys), beacon) as visit:
        while time.monotonic() < give_up_at and not visit.is_refused:
            if await visit.hear() is not None:
                return "The connection works, and the market is running. This home can bid within two gates."
            if visit.has_connected:
                give_up_at = min(give_up_at, time.monotonic() + _BEACON_WITHIN_S)
    if not visit.has_connected:
        raise BadInput(f"this home is enrolled, but can't use its own brokers ({_failures(visit)}). {_AGAIN}")
    return "The connection works. Nobody runs this home's part of the market yet, and the agent will wait."


def _failures(visit: Visit) -> str:
    return "; ".join(f"{server}: {why}" for server, why in visit.failures.items()) or "no answer"
