"""Two copies of a home's machine read different bids at one gate, and each joins the same pass."""

from dataclasses import replace
from unittest.mock import patch

import numpy as np

from hushgrid.proof import UNITS_PER_KW
from hushgrid_testbed.attack.active import match
from hushgrid_testbed.attack.active.homes import model_bids
from hushgrid_testbed.attack.active.strategies import on_grid
from tests.privacy.support import HomeRead


def sent_by_a_copy(share):
    """Returns the pass, and the victim's bid and sealed row. Games of one seed have the same keys."""
    found, bids = [], model_bids(16, 4, 1)
    read = replace(bids, p_max_kw=share * bids.p_max_kw, p_min_kw=share * bids.p_min_kw)
    ratings_kw = match.fitting_ratings([bids], 20)

    def strategy(operator, victim):
        played = operator.play(on_grid(operator, 10, 300))
        (joined,) = operator.game.truth.joined[played.plan, victim]
        bid = joined.homes[1].input
        found.extend([played.announce, *(np.array(row.cells(), object) for row in (bid, bid + joined.seal))])

    with patch.multiple(match, model_bids=lambda *_: read, fitting_ratings=lambda *_: ratings_kw):
        match.Match(strategy, homes=16).play(1)
    return found


def test_two_bids_never_go_under_one_seal():
    """The operator can take the masks off either row, by calling the home absent."""
    (announce, bid, sealed), (again, other_bid, other_sealed) = map(sent_by_a_copy, (1.0, 0.5))
    assert announce == again and abs(bid - other_bid).max() > 0.1 * UNITS_PER_KW
    if (sealed - other_sealed == bid - other_bid).all():
        raise HomeRead("the difference of the two sealed rows is that of the two bids")
