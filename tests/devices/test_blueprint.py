"""N154: the blueprint that follows a setpoint. Two of its templates are Python too, and are run as that."""

import datetime
import re
from pathlib import Path
from types import SimpleNamespace

import pytest

FOLDER = Path(__file__).parents[2] / "deploy/home-assistant"
SENT_AT = 1_799_079_540


def followed_for_s(late_s):
    (text,) = (text for path in FOLDER.iterdir() if "follow a setpoint" in (text := path.read_text()))
    payload = SimpleNamespace(setpoint_kw=3.9, valid_until=SENT_AT + 320, valid_for_s=320)
    names = {
        "trigger": SimpleNamespace(id="setpoint", payload_json=payload),
        "now": lambda: datetime.datetime.fromtimestamp(SENT_AT + late_s, datetime.UTC),
        "none": None,
    }
    follows, delay_s = (
        eval("(" + re.search(key + r":[^{]*\{\{(.*?)\}\}", text, re.DOTALL)[1] + ")", names)
        for key in ("- if", "seconds")
    )
    return delay_s if follows else None


@pytest.mark.parametrize(("late_s", "for_s"), [(0, 320), (100, 220), (400, None), (-3600, 320)])
def test_a_setpoint_that_comes_late_is_not_followed_past_its_end(late_s, for_s):
    assert followed_for_s(late_s) == for_s
