"""How the enrolment service answers requests, a batch at a time. `fleet.invitations` has what is said.

A home is enrolled by one write of the register, and is only then answered, from the register alone. So after
a crash on either side, the same request gets the same answer. The auditor is offered the new directory before
that answer, so that a restored authority gives neither the home's number nor its invitation to another.

A renewal keeps the serial number, and only moves the end. So even a register from an older backup can
revoke every certificate that this service has renewed.
"""

import logging
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.x509 import DuplicateExtension, InvalidVersion, UnsupportedGeneralNameType

from hushgrid.authority import storage
from hushgrid.authority.certificates import Issued
from hushgrid.authority.deployment import Deployment, opened
from hushgrid.authority.invitations import withdrawn
from hushgrid.fleet.authority import PublicKeys, certificate_pem, requested_keys
from hushgrid.fleet.broker_access import BrokerAccess
from hushgrid.fleet.exchange import encrypt_to
from hushgrid.fleet.invitations import (
    Credentials,
    Grant,
    Refusal,
    Request,
    encrypt_credentials,
    invited_name,
    is_an_invitations,
    sign_answer,
)
from hushgrid.fleet.names import Peer, parse_peer, peer_name
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput, Rejected

_DAY_S = 86_400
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


class _Books:
    """The register as it was last saved, and what it answers to each applicant."""

    def __init__(self, deployment: Deployment, days: float) -> None:
        self.deployment = deployment
        self.register = register = deployment.register
        self.access = BrokerAccess(register.authority)
        self.signed = register.published.signed_index
        self._days = days

    def decide(self, applicant: _Applicant, withdrawn: set[int]) -> Issued | Refusal | None:
        """Its certificate, or None if it is to be enrolled."""
        grant, directory = applicant.grant, self.register.directory
        own = self.register.issued.with_key(applicant.keys.signing.public_bytes_raw())
        if grant and (used := self.register.issued.with_serial(grant.number)) not in own:
            if used or grant.number in directory.revoked_hosts:
                return Refusal("this invitation has been used. If that was not you, tell the board")
            if grant.number in withdrawn or grant.number in directory.revoked:
                return Refusal("the board has withdrawn this invitation; ask it for a new one")
            if time.time() > grant.expires_at:
                return Refusal(grant.expired)
            if grant.rating_kw > MAX_AGENT_KW:
                return Refusal("this invitation gives the home no rating; ask the board for a new one")
            return Refusal("this folder's key is enrolled already; use its first invitation") if own else None
        standing = [issued for issued in own if issued.serial not in directory.revoked]
        if not standing or not self._was_invited(standing[-1].node):
            return Refusal("this home is revoked, or did not join by invitation; ask the board")
        if standing[-1].exchange_key != applicant.keys.exchange:
            return Refusal("this home's key is not the one that was enrolled; ask the board")
        if not directory.fleet.size_of(parse_peer(standing[-1].node).number):
            return Refusal("the board has retired this home")
        return standing[-1]

    def _was_invited(self, node: str) -> bool:
        return any(is_an_invitations(issued.serial) for issued in self.register.issued.of_node(node))

    def is_due(self, decision: Issued | Refusal | None) -> bool:
        """For renewal."""
        return isinstance(decision, Issued) and decision.expires_at - time.time() < self._days * _DAY_S / 2

    def credentials(self, issued: Issued, with_directory: bool) -> Credentials:
        """The certificate is signed again, with the key, serial number and end that the register has."""
        authority, directory = self.register.authority, self.register.directory
        peer = parse_peer(issued.node)
        days = (issued.expires_at + 0.5 - time.time()) / _DAY_S
        key = Ed25519PublicKey.from_public_bytes(issued.key)
        revoked_keys = directory.auditor.revoked_keys
        certificate = authority.issue(
            peer, key, days, issued.serial, revoked_keys, issued.signed_at, issued.counter
        )
        signed = self.register.published.for_hosts(directory.fleet.cell_of(peer.number))
        return Credentials(
            host=peer.number,
            certificate=certificate_pem(certificate),
            token=self.access.token(
                peer, issued.serial, issued.expires_at, directory.fleet.size_of(peer.number)
            ),
            authority_certificate=certificate_pem(authority.certificate),
            timetable=self.deployment.settings.timetable,
            directory=signed if with_directory else b"",
        )


class Answerer:
    """It locks the authority's folder only to change it or to read a change, so other commands still work."""

    def __init__(self, folder: Path, days: float) -> None:
        self._folder = folder
        self._days = days
        with opened(folder) as deployment:
            self._watch = storage.watch(deployment.authority_folder)
            self._books = _Books(deployment, days)
        self._is_current = True
        self._offered = b""
        """The newest directory that the auditor is known to have been offered."""

    def books(self) -> _Books:
        if self._watch.changed() or not self._is_current:
            self._is_current = False
            with opened(self._folder) as deployment:
                self._books = _Books(deployment, self._days)
            self._is_current = True
        return self._books

    def answer(self, requests: Mapping[str, bytes]) -> dict[str, bytes]:
        """Both are by sender. What is no request at all gets no answer."""
        authority = self._books.register.authority.key
        answers: dict[str, Refusal | bytes] = {}
        applicants: dict[str, _Applicant] = {}
        for sender, request in requests.items():
            match _read(sender, request, authority.public_key()):
                case _Applicant() as applicant:
                    applicants[sender] = applicant
                case Refusal() as refusal:
                    answers[sender] = refusal
        try:
            answers |= self._answer_genuine(applicants)
        except (BadInput, OSError) as error:
            log.error("can't enrol or renew", extra={"fields": {"error": str(error)}})
            answers |= dict.fromkeys(applicants, _NOT_NOW)
        return {sender: sign_answer(authority, requests[sender], each) for sender, each in answers.items()}

    def _answer_genuine(self, applicants: Mapping[str, _Applicant]) -> dict[str, Refusal | bytes]:
        books = self.books()
        ended = withdrawn(books.deployment)
        decisions = (books.decide(applicant, ended) for applicant in applicants.values())
        has_work = any(decision is None or books.is_due(decision) for decision in decisions)
        if has_work or (applicants and books.deployment.cut_short):
            self._change_books([*applicants.values()])
            books = self.books()
        answers: dict[str, Refusal | bytes] = {}
        for sender, applicant in applicants.items():
            decision = books.decide(applicant, ended) or _NOT_NOW
            if isinstance(decision, Refusal):
                answers[sender] = decision
            else:
                if applicant.grant:
                    self._tell_auditor(books)
                credentials = books.credentials(decision, with_directory=applicant.grant is not None)
                answers[sender] = encrypt_credentials(credentials, decision.exchange_key)
        return answers

    def _tell_auditor(self, books: _Books) -> None:
        deployment = books.deployment
        if books.signed != self._offered and deployment.tell_auditor() == deployment.nodes("auditor"):
            raise BadInput("no auditor has taken the directory, so a restore could forget these homes")
        self._offered = books.signed

    def _change_books(self, applicants: Sequence[_Applicant]) -> None:
        """It decides again, under the lock. Of several invitations for one key, only the last is used."""
        with opened(self._folder) as deployment:
            if not deployment.check_against_nodes():
                raise BadInput("no auditor answers, so nothing confirms that these books are the newest")
            books, ended = _Books(deployment, self._days), withdrawn(deployment)
            decisions = [books.decide(applicant, ended) for applicant in applicants]
            due = {each for each in decisions if isinstance(each, Issued) and books.is_due(each)}
            newcomers = {
                keys.signing.public_bytes_raw(): (keys, grant)
                for (keys, grant), decision in zip(applicants, decisions, strict=True)
                if grant and decision is None
            }
            deployment.register.issued.prolong(due, float(int(time.time() + self._days * _DAY_S)))
            enrolled = _enrol(deployment, newcomers.values(), self._days)
            deployment.save()
        for issued in due:
            log.info("renewed", extra={"fields": {"peer": issued.node}})
        for peer, number in enrolled.items():
            log.info("enrolled", extra={"fields": {"peer": peer_name(peer), "invitation": number}})


def _enrol(
    deployment: Deployment, newcomers: Iterable[tuple[PublicKeys, Grant]], days: float
) -> dict[Peer, int]:
    """Returns the number of each new host's invitation."""
    by_rating = defaultdict(list)
    for keys, grant in newcomers:
        by_rating[grant.rating_kw].append((keys, grant.number))
    requests: dict[Peer, PublicKeys] = {}
    serials: dict[Peer, int] = {}
    for rating_kw, alike in by_rating.items():
        for peer, (keys, number) in zip(deployment.add_hosts(len(alike), 1, rating_kw), alike, strict=True):
            requests[peer] = keys
            serials[peer] = number
    deployment.certify(requests, days, serials)
    return serials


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
    return None if grant and sender != invited_name(grant.number) else _Applicant(keys, grant)
