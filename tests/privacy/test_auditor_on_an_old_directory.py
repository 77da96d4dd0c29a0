"""An operator kept the auditor on a directory that listed its own retired homes, and filled sets with them.

The attack itself is the game `old_directory`, which gains if a pass is opened under an old directory.
"""

import os
import time

import pytest

from hushgrid.transport.membership import KEPT_FILE
from hushgrid.transport.offer import OFFER_DUE_AFTER_S, OFFER_FILE
from tests.authority.enrolled import AUDITOR, Enrolled
from tests.support import eventually

_MISSED = "did not reach auditor-0"


def _signed(enrolled):
    return (enrolled.grid / "directory.signed").read_bytes()


def _age(offer, by_s):
    then = time.time() - by_s
    os.utime(offer, (then, then))


@pytest.mark.processes
def test_a_directory_that_the_operator_withholds_takes_effect_after_a_day(tmp_path):
    with Enrolled(tmp_path, 4, "--period-s", 3, "--min-share", 0) as enrolled:
        data = enrolled.machine(AUDITOR) / "data"
        assert _MISSED in enrolled.enroll("retire 19")
        enrolled.start()
        enrolled.await_fresh(40)
        assert _MISSED not in enrolled.enroll("retire 20")
        enrolled.await_fresh(40)
        enrolled.stop(AUDITOR)
        _age(data / OFFER_FILE, OFFER_DUE_AFTER_S)
        enrolled.start(AUDITOR)
        enrolled.await_fresh(36)
        assert (data / KEPT_FILE).read_bytes() == _signed(enrolled)
        eventually(lambda: not (data / OFFER_FILE).exists())


def test_later_offers_do_not_put_that_day_off_and_one_that_was_passed_on_starts_none(tmp_path):
    enrolled = Enrolled(tmp_path, 2)
    offer = enrolled.machine(AUDITOR) / "data" / OFFER_FILE

    def offer_a_change(agent):
        enrolled.enroll(f"retire {agent}")
        auditor = enrolled.membership(AUDITOR)
        auditor.take_offer(_signed(enrolled))
        return auditor

    offer_a_change(1)
    _age(offer, OFFER_DUE_AFTER_S)
    auditor = offer_a_change(2)
    auditor.refresh()
    assert auditor.signed == _signed(enrolled)

    offer_a_change(3)
    _age(offer, OFFER_DUE_AFTER_S)
    enrolled.membership(AUDITOR).adopt(_signed(enrolled))
    auditor = offer_a_change(4)
    auditor.refresh()
    assert auditor.signed != _signed(enrolled)
