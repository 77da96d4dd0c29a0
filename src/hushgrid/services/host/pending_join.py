"""A join is pending until a fresh record counts this box's own bid, which shows that a coordinator lists it.

Merely being sent records shows nothing, since another box may have the same number.
Until then only the authority and the auditor may know of it, and they may share a machine. So the home keeps
its invitation, and shows it again now and then. A board that has forgotten the home then enrols it anew.
"""

import asyncio
import logging
import random
import time
from pathlib import Path

from cryptography import x509

from hushgrid.fleet.authority import counter_of
from hushgrid.fleet.broker_access import TOKEN_FILE, answer_subject
from hushgrid.fleet.directory import BadDirectory, open_directory
from hushgrid.fleet.identity import CERTIFICATE_FILE
from hushgrid.fleet.invitations import Credentials, Invitation, Refusal, Request, invited_name
from hushgrid.market.timetable import NOMINAL_PERIOD_S
from hushgrid.services.host.config import HostConfig
from hushgrid.system.config import read_toml
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.membership import KEPT_FILE, KEPT_KEY_FILE, SPARE_FILE, FileMembership
from hushgrid.transport.nats import trusting

INVITATION_FILE = "pending-invitation"

_FIRST_WAIT_PERIODS = 4
"""A home is usually in within two gates. Each wait doubles, as many may wait for a market to begin."""
_LONGEST_WAIT_S = 12 * 3600.0
_ANSWER_WITHIN_S = 30.0

log = logging.getLogger(__name__)


async def until_confirmed(config: HostConfig, membership: FileMembership) -> None:
    """Ends once it is confirmed. If the home is enrolled anew, it stops the node, to be started again."""
    path = config.keys / INVITATION_FILE
    period_s = config.timetable.period_s or NOMINAL_PERIOD_S
    wait_s = _FIRST_WAIT_PERIODS * period_s
    while path.exists() and not membership.must_stop:
        ask_at = time.monotonic() + random.uniform(0.5, 1) * wait_s
        wait_s = min(2 * wait_s, _LONGEST_WAIT_S)
        await asyncio.sleep(period_s)
        while not membership.was_counted and (left_s := ask_at - time.monotonic()) > 0:
            await asyncio.sleep(min(left_s, period_s))
        try:
            if membership.was_counted:
                path.unlink()
            else:
                await _show_again(path, config, membership)
        except (OSError, BadInput, BadDirectory) as error:
            log.warning("this home's join is still pending", extra={"fields": {"error": str(error)}})


async def _show_again(path: Path, config: HostConfig, membership: FileMembership) -> None:
    answer = await _ask(Invitation.parse(path.read_text(errors="replace")), membership)
    if not isinstance(answer, Credentials):
        raise BadInput(answer.reason if answer else "the enrolment service did not answer")
    if not membership.was_counted and _is_enrolled_anew(answer, config, membership):
        _take_up(answer, config)
        membership.must_stop = f"the board has enrolled this home anew, as host-{answer.host}; start it again"


def _is_enrolled_anew(given: Credentials, config: HostConfig, membership: FileMembership) -> bool:
    """A board that remembers the home only signs the same certificate again, with a later date."""
    own = x509.load_der_x509_certificate(membership.certificate)
    counter = counter_of(x509.load_pem_x509_certificate(given.certificate))
    if (given.host, counter) != (config.number, counter_of(own)):
        return True
    directory = open_directory(given.directory, membership.identity.authority)
    is_void = directory.has_revoked(membership.identity.credential)
    return is_void or directory.conflict_with(membership.directory) is not None


async def _ask(invitation: Invitation, membership: FileMembership) -> Credentials | Refusal | None:
    name, context = invited_name(invitation.grant.number), trusting(invitation.broker_authority)
    with Visit(invitation.brokers, lambda: (context, invitation.token), answer_subject(name)) as visit:
        key = membership.identity.key
        request = Request.make(key, invitation, membership.certificate)
        return await visit.ask(name, request, invitation.authority_key, key, _ANSWER_WITHIN_S)


def _take_up(given: Credentials, config: HostConfig) -> None:
    """Puts the new files in place. The kept directories go, as the board's later ones do not follow them."""
    assert config.source
    spares = config.keys / SPARE_FILE, config.source.with_name(SPARE_FILE)
    for kept in (config.data_dir / KEPT_FILE, config.data_dir / KEPT_KEY_FILE, *spares):
        kept.unlink(missing_ok=True)
    replace_file(config.directory, given.directory)
    replace_file(config.keys / TOKEN_FILE, given.token.encode(), private=True)
    replace_file(config.keys / CERTIFICATE_FILE, given.certificate)
    if given.host != config.number:
        import tomli_w  # other running nodes never write a config

        replace_file(config.source, tomli_w.dumps(read_toml(config.source) | {"number": given.host}).encode())
