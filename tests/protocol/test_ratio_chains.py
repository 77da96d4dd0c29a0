"""Each home is sent the ratio about once, and mostly by a neighbour."""

from collections import Counter

from hushgrid.protocol import messages as m
from hushgrid.protocol.cell.masses import heads_of
from tests.protocol.street import GENERATORS, HOMES, LEADER, Street

EVERYONE = {*range(GENERATORS + HOMES)}


def test_a_ring_is_started_at_every_eighth_home_and_behind_each_gap():
    ring = {host: (host + 1) % 20 for host in range(20)}
    assert [*heads_of(ring)] == [0, 8, 16]
    del ring[2], ring[5]
    assert [*heads_of(ring)] == [3, 6, 14]


def test_every_home_works_out_the_price_from_one_message():
    street, sent = Street(), Counter()
    for senders, kind in (("host", m.Ratio), ("host", m.AskMasses), (LEADER, m.Masses)):
        street.alter(senders, kind, lambda said: sent.update([type(said)]) or said)
    assert street.that_tell_the_price() == EVERYONE
    assert sent[m.Ratio] <= len(EVERYONE) and sent[m.Masses] <= HOMES / 5 and not sent[m.AskMasses]


def test_so_do_the_homes_behind_a_message_that_is_lost():
    street = Street()
    street.alter({*range(0, HOMES, 3)}, m.Ratio, lambda _: None)
    assert street.that_tell_the_price() == EVERYONE and street.struck
