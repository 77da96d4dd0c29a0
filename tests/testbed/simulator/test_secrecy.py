"""The check on masks excuses a home only if it is the last in a total that may hold one home."""

from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.planted import BUGS
from hushgrid_testbed.simulator.secrecy import Eavesdropper
from tests.protocol.street import Street

LAST, OTHER = 1, 2


def overheard(is_the_other_lost: bool) -> Eavesdropper:
    """Host 1 has a generator and a home, and is the root of a tree. Host 0 has only a generator."""
    ear = Eavesdropper()
    street = Street(
        homes=2,
        host=[0, LAST, LAST, OTHER],
        wrap=lambda peer, world, build: build(ear.tapped(peer, world) if peer.role == "host" else world),
    )
    street.alter("host", m.Ready, lambda said: replace(said, saving_s=0.0))
    street.alter(0, m.Ready, lambda it: replace(it, sent={LAST: it.sent[LAST]}, heard={LAST: it.heard[LAST]}))
    if is_the_other_lost:
        street.alter(OTHER, m.HandIn | m.Branch, lambda _: None)
    with ear.knowing_the_seals():
        street.play()
    return ear


def test_the_last_home_of_a_plan_is_excused_since_the_total_is_its_own():
    ear = overheard(is_the_other_lost=True)
    assert ear.exposed and not ear.findings()


def test_it_is_not_while_another_home_is_in_that_plan():
    with BUGS["no-masks"]():
        assert overheard(is_the_other_lost=False).findings()
