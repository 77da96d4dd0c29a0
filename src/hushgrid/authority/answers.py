"""How the enrolment service answers requests, a batch at a time. `fleet.invitations` has what is said.

A home is enrolled by one write of the register, and is only then answered, from the register alone. So after
a crash on either side, the same request gets the same answer. The auditor is offered the new directory before
that answer, so that a restored authority gives neither the home's number nor its invitation to another.

A renewal keeps the serial number, and only moves the end. So even a register from an older backup can
revoke every certificate that this service has renewed.
"""

import logging
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.x509 import (
    DuplicateExtension,
    InvalidVersion,
    UnsupportedGeneralNameType,
    load_der_x509_certificate,
)

from hushgrid.authority.accounts import Accounts
from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.register import Newcomer, Register
from hushgrid.fleet.authority import PublicKeys, certificate_pem, requested_keys, signed_at
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.exchange import encrypt_to
from hushgrid.fleet.invitations import (
    Credentials,
    Grant,
    Refusal,
    Request,
    encrypt_credentials,
    invited_name,
    sign_answer,
)
from hushgrid.fleet.names import Peer, parse_peer
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput, Rejected

_DAY_S = 86_400
_TRY_ALL_EVERY_S = 300.0
_FORGED = Refusal("this invitation is forged: the cooperative's board did not issue it")
_NOT_NOW = Refusal("the board's service can't enrol anyone just now", is_final=False)
_UNREADABLE = (
    ValueError,
    UnsupportedAlgorithm,
    InvalidVersion,
    DuplicateExtension,
    UnsupportedGeneralNameType,
)

log = logging.getLogger(__name__)


class _Applicant(NamedTuple):
    """One whose request is genuine."""

    keys: PublicKeys
    grant: Grant | None
    """None in a renewal."""
    has_earned: bool
    """It has shown a certificate that this grant gave its key. A restored register may have forgotten."""


def _decide(register: Register, applicant: _Applicant) -> Issued | Refusal | None:
    """Returns its certificate, or None if it is to be enrolled."""
    grant = applicant.grant
    own = register.issued.with_key(applicant.keys.signing.public_bytes_raw())
    if grant and (used := register.issued.with_serial(grant.number)) not in own:
        if used or register.hosts.has_revoked(grant.number):
            return Refusal("this invitation has been used. If that was not you, tell the board")
        if register.servers.has_revoked(grant.number):
            return Refusal("the board has withdrawn this invitation; ask it for a new one")
        if time.time() > grant.expires_at and not applicant.has_earned:
            return Refusal(grant.expired)
        if _rating_kw(register, grant) > MAX_AGENT_KW:
            return Refusal("this invitation gives the home no rating; ask the board for a new one")
        if grant.for_host is not None and not _has_a_home(register, grant.for_host):
            return Refusal("this invitation is for a home that the board has retired; ask it for a new one")
        return Refusal("this folder's key is enrolled already; use its first invitation") if own else None
    standing = [issued for issued in own if not register.is_revoked(issued)]
    if not standing or not register.issued.was_invited(host := parse_peer(standing[-1].node)):
        return Refusal("this home is revoked, or did not join by invitation; ask the board")
    if standing[-1].exchange_key != applicant.keys.exchange:
        return Refusal("this home's key is not the one that was enrolled; ask the board")
    if not _has_a_home(register, host.number):
        return Refusal("the board has retired this home")
    return standing[-1]


def _rating_kw(register: Register, grant: Grant) -> float:
    """The board may have given the member another rating since it sent that invitation."""
    return Accounts(register).rating_for(grant.number) or grant.rating_kw


def _has_a_home(register: Register, host: int) -> bool:
    return host < register.hosts.count and len(register.hosts.agents_of(host)) > 0


class Answerer:
    """It has the authority's folder only for the time of a batch, so commands work between two."""

    def __init__(self, folder: Path, days: float) -> None:
        self._folder = folder
        self._days = days
        with opened(folder) as deployment:
            self._authority = deployment.register.authority
        self._access = BrokerAccess(self._authority)
        self._offered = b""
        """The newest index that the auditor is known to have been offered."""
        self._answering: list[Peer] = []
        """The replicas that answered last. A lost one would hold up every batch, so it is seldom tried."""
        self._try_all_at = 0.0

    def answer(self, requests: Mapping[str, bytes]) -> dict[str, bytes]:
        """Both are by sender. What is no request at all gets no answer."""
        authority = self._authority.key
        answers: dict[str, Refusal | bytes] = {}
        applicants: dict[str, _Applicant] = {}
        for sender, request in requests.items():
            match _read(sender, request, authority.public_key()):
                case _Applicant() as applicant:
                    applicants[sender] = applicant
                case Refusal() as refusal:
                    answers[sender] = refusal
        try:
            answers |= self._answer_genuine(applicants) if applicants else {}
        except (BadInput, OSError) as error:
            log.error("can't enrol or renew", extra={"fields": {"error": str(error)}})
            answers |= dict.fromkeys(applicants, _NOT_NOW)
        return {sender: sign_answer(authority, requests[sender], each) for sender, each in answers.items()}

    def _answer_genuine(self, applicants: Mapping[str, _Applicant]) -> dict[str, Refusal | bytes]:
        answers: dict[str, Refusal | bytes] = dict.fromkeys(applicants, _NOT_NOW)
        with opened(self._folder) as deployment:
            if deployment.held_back:  # a home that joins gets the newest directory, and would pass it on
                applicants = {sender: each for sender, each in applicants.items() if not each.grant}
            self._change_register(deployment, [*applicants.values()])
            for sender, applicant in applicants.items():
                decision = _decide(deployment.register, applicant) or _NOT_NOW
                if isinstance(decision, Refusal):
                    answers[sender] = decision
                    continue
                if applicant.grant:
                    self._tell_auditor(deployment)
                credentials = self._credentials(deployment, decision, applicant.grant is not None)
                answers[sender] = encrypt_credentials(credentials, decision.exchange_key)
        return answers

    def _change_register(self, deployment: Deployment, applicants: Sequence[_Applicant]) -> None:
        """Enrols and renews in one transaction. Of several invitations for one key, only the last is used."""
        register, lifetime_s = deployment.register, self._days * _DAY_S
        due, newcomers = set(), {}
        for applicant in applicants:
            decision, (keys, grant, _) = _decide(register, applicant), applicant
            if isinstance(decision, Issued) and decision.expires_at - time.time() < lifetime_s / 2:
                due.add(decision)
            elif grant and decision is None:
                key = keys.signing.public_bytes_raw()
                rating_kw = _rating_kw(register, grant)
                newcomers[key] = Newcomer(grant.number, key, keys.exchange, rating_kw, grant.for_host)
        if not (due or newcomers):
            return
        self._check_against_auditor(deployment)
        expires_at = float(int(time.time() + lifetime_s))
        register.issued.prolong(due, expires_at)
        enrolled = register.admit([*newcomers.values()], expires_at) if newcomers else []
        register.save(deployment.authority_folder)
        for issued in due:
            log.info("renewed", extra={"fields": {"peer": issued.node}})
        for issued in enrolled:
            log.info("enrolled", extra={"fields": {"peer": issued.node, "invitation": issued.serial}})

    def _check_against_auditor(self, deployment: Deployment) -> None:
        is_recent = self._answering and time.monotonic() < self._try_all_at
        self._answering = deployment.check_against_nodes(self._answering) if is_recent else []
        if not self._answering:
            self._answering = deployment.check_against_nodes()
            self._try_all_at = time.monotonic() + _TRY_ALL_EVERY_S
        if not self._answering:
            raise BadInput("no auditor answers, so nothing confirms that these books are the newest")

    def _tell_auditor(self, deployment: Deployment) -> None:
        signed_index = deployment.register.signed_index
        if signed_index != self._offered:
            self._answering = [*deployment.tell_auditor(self._answering)]
            if not self._answering:
                raise BadInput("no auditor has taken the directory, so a restore could forget these homes")
        self._offered = signed_index

    def _credentials(self, deployment: Deployment, issued: Issued, with_directory: bool) -> Credentials:
        """The certificate is signed anew, with the key, serial number and end that the register has."""
        register, authority, peer = deployment.register, self._authority, parse_peer(issued.node)
        days = (issued.expires_at + 0.5 - time.time()) / _DAY_S
        key = Ed25519PublicKey.from_public_bytes(issued.key)
        revoked_keys = register.revoked_auditor_keys
        certificate = authority.issue(
            peer, key, days, issued.serial, revoked_keys, issued.signed_at, issued.counter
        )
        agents = len(register.hosts.agents_of(peer.number))
        return Credentials(
            host=peer.number,
            certificate=certificate_pem(certificate),
            token=self._access.token(peer, issued.serial, issued.expires_at, agents, signed_at(certificate)),
            authority_certificate=certificate_pem(authority.certificate),
            timetable=deployment.settings.timetable,
            directory=register.bundle_for(register.hosts.cell_of(peer.number)) if with_directory else b"",
        )


def _read(sender: str, signed: bytes, authority: Ed25519PublicKey) -> _Applicant | Refusal | None:
    """A grant counts only from the sender that it names, so a batch has one request for each.

    From another it gets no answer: a broker could show the home a refusal, and it would delete its key.
    """
    try:
        request = Request.peek(signed)
        keys = requested_keys(request.signing_request)
        encrypt_to(keys.exchange, b"", b"")  # some bytes are no usable key
    except (Rejected, *_UNREADABLE):
        return None
    try:
        grant = Grant.open(request.signed_grant, authority) if request.signed_grant else None
        Request.check(signed, Ed25519PublicKey.from_public_bytes(grant.key) if grant else keys.signing)
    except Rejected:
        return _FORGED
    if grant and sender != invited_name(grant.number):
        return None
    return _Applicant(keys, grant, grant is not None and _has_earned(request.earned, grant, keys, authority))


def _has_earned(shown: bytes, grant: Grant, keys: PublicKeys, authority: Ed25519PublicKey) -> bool:
    try:
        certificate = load_der_x509_certificate(shown)
        authority.verify(certificate.signature, certificate.tbs_certificate_bytes)
        return (certificate.serial_number, certificate.public_key()) == (grant.number, keys.signing)
    except (InvalidSignature, *_UNREADABLE):
        return False
