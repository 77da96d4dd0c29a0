"""A generator's *step* is the setpoint to which a lasting shortage or surplus moves it.

Only its host can work that out, so the host signs it before the record is made. The record lists each step
that came in time, and a generator that it does not list holds. So the ledger says what each was told.
"""

from collections.abc import Collection, Mapping

import msgspec

from hushgrid.protocol import messages as m
from hushgrid.protocol.signing import is_signed_by, sign_as_host
from hushgrid.protocol.world import Membership


def sign_steps(steps: m.Steps, last_hash: str | None, membership: Membership) -> m.Steps:
    """`last_hash` is that of the record before."""
    return msgspec.structs.replace(steps, signed=sign_as_host(_statement(steps, last_hash), membership))


def signed_steps(
    answers: Mapping[int, m.Steps],
    is_short: bool,
    last_hash: str | None,
    generators: Collection[int],
    membership: Membership,
) -> dict[int, float]:
    """Returns the steps of those generators whose own hosts have signed them, after `last_hash`."""
    host_of, steps = membership.fleet.host, dict[int, float]()
    for host, said in answers.items():
        own = {
            each: kw for each, kw in said.setpoints_kw.items() if each in generators and host_of[each] == host
        }
        if (
            own
            and said.is_short == is_short
            and is_signed_by(host, _statement(said, last_hash), said.signed, membership)
        ):
            steps |= own
    return dict(sorted(steps.items()))


def _statement(steps: m.Steps, last_hash: str | None) -> bytes:
    return b"hushgrid steps " + msgspec.msgpack.encode([last_hash, steps.is_short, steps.setpoints_kw])
