import pytest

from hushgrid.protocol import timeouts
from tests.protocol.support import LONG_WAIT_S


@pytest.fixture
def short_doubt(monkeypatch):
    """No host is in doubt for longer than its patience, so a wait for one hides no other delay."""
    for name in "USUAL_SILENCE", "LONG_SILENCE":
        monkeypatch.setattr(timeouts, name, timeouts.SHORT_SILENCE)


@pytest.fixture(params=["default", "short doubt"])
def doubt_s(request) -> float:
    """A test runs with each, and may take so much longer for a host that is missing."""
    if request.param == "default":
        return LONG_WAIT_S
    request.getfixturevalue("short_doubt")
    return 0.0
