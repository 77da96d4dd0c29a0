"""A home that joined by invitation asks the enrolment service for a new certificate at half its life."""

import asyncio
import logging
import random
import time
from functools import partial

from cryptography import x509

from hushgrid.fleet.authority import lifetime_s
from hushgrid.fleet.broker_access import TOKEN_FILE, renewal_inbox
from hushgrid.fleet.identity import CERTIFICATE_FILE
from hushgrid.fleet.invitations import Credentials, Request
from hushgrid.fleet.names import peer_name
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.transport.broker_links import brokers_of, credentials
from hushgrid.transport.enrolment import Visit
from hushgrid.transport.membership import FileMembership

_LONGEST_WAIT_S = 12 * 3600.0
_FEWEST_TRIES = 20  # in the time that the certificate has left
_FIRST_WAIT_S = 600.0  # homes that come back from a power cut together must not all ask at once
_ANSWER_WITHIN_S = 30.0

log = logging.getLogger(__name__)


async def keep_renewed(config: HostConfig, membership: FileMembership) -> None:
    longest_s = _FIRST_WAIT_S
    while True:
        life_s = lifetime_s(x509.load_der_x509_certificate(membership.certificate))
        left_s = membership.identity.credential.expires_at - time.time()
        await asyncio.sleep(random.uniform(0.5, 1) * min(longest_s, max(1.0, left_s / _FEWEST_TRIES)))
        longest_s = _LONGEST_WAIT_S
        if 0 < membership.identity.credential.expires_at - time.time() < life_s / 2:
            try:
                problem = await _renew(config, membership)
            except OSError as error:
                problem = str(error)
            if problem:
                log.warning("can't renew the certificate yet", extra={"fields": {"error": problem}})


async def _renew(config: HostConfig, membership: FileMembership) -> str | None:
    """Returns why not. The node notices the new files by itself."""
    identity, name = membership.identity, peer_name(config.peer)
    servers = brokers_of(config, membership.directory, 0)
    request = Request.make(identity.key)
    with Visit(servers, partial(credentials, config.keys), renewal_inbox(name)) as visit:
        answer = await visit.ask(name, request, identity.authority, identity.key, _ANSWER_WITHIN_S)
    if not isinstance(answer, Credentials):
        return answer.reason if answer else "the enrolment service did not answer"
    # The token first. After a crash in between, the old certificate makes the home ask again.
    await asyncio.to_thread(replace_file, config.keys / TOKEN_FILE, answer.token.encode(), private=True)
    await asyncio.to_thread(replace_file, config.keys / CERTIFICATE_FILE, answer.certificate)
    return None
