"""A heat pump that is steered through two SG Ready relays."""

import itertools

from hushgrid.devices.adapters.settings import parse_device

STATES = {("on", "off"): 1, ("off", "off"): 2, ("off", "on"): 3, ("on", "on"): 4}
STEP_S = 10


def pump(**how):
    return parse_device("heat_pump", {"max_kw": 3, "sg_ready": {"relays": ["one", "two"], **how}}, "test")


def spells(values):
    return [(value, STEP_S * len(list(same))) for value, same in itertools.groupby(values)]
