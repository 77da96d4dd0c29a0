"""A steady clock, and one etcd cluster for each file, started by the first test that asks for it."""

import gc
import os
import secrets
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from hypothesis import settings
from hypothesis.internal.conjecture import providers

from tests.ledger.support import Cluster
from tests.steady_clock import sitecustomize as steady_clock

pytest_plugins = ["pytester", "tests.tiers"]

_CLOCK = steady_clock.SteadyClock()
_CLOCK.install()

settings.load_profile("ci")  # the same examples and limits everywhere, whether or not CI is set


def pytest_collection_finish():
    _settle_what_hypothesis_draws_from()
    gc.freeze()  # or each full collection would go through all the cases, and all that they import


def _settle_what_hypothesis_draws_from():
    """It draws the constants of every module in use, so its examples would depend on the tests before."""
    constants = providers._get_local_constants()
    providers._get_local_constants = lambda: constants


@pytest.fixture(scope="module", autouse=True)
def _the_wall_clock_does_not_jump():
    """Each module starts from the machine's time again, by which files and certificates are dated."""
    _CLOCK.offset_s = _CLOCK.present_offset_s()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(steady_clock.VARIABLE, repr(_CLOCK.offset_s))
        patch.setenv("PYTHONPATH", str(Path(steady_clock.__file__).parent), prepend=os.pathsep)
        yield


@pytest.fixture(scope="session", autouse=True)
def _notes_stay_with_the_tests(tmp_path_factory):
    """Hosts and auditors would leave theirs in `/dev/shm` until the next boot."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RUNTIME_DIRECTORY", str(tmp_path_factory.mktemp("run")))
        yield


@pytest.fixture(scope="module")
def _shared_cluster(tmp_path_factory):
    """It ends with its file, since even an idle one takes a good part of a core."""
    cluster = Cluster(tmp_path_factory.mktemp("etcd"))
    yield cluster
    cluster.close()


@pytest.fixture
def cluster(_shared_cluster):
    """Three serving members over TLS, in whatever generation earlier tests left them, and an empty ledger."""
    _shared_cluster.heal()
    prefix = f"/{secrets.token_hex(4)}/"
    _shared_cluster.ledger = msgspec.structs.replace(_shared_cluster.ledger, prefix=prefix)
    return _shared_cluster


@pytest.fixture
def unstarted_cluster(tmp_path):
    """Three members over TLS, for one test alone. None is started."""
    with closing(Cluster(tmp_path / "etcd")) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    """Three serving members without TLS, for a test that damages their disks."""
    with closing(Cluster(tmp_path / "etcd", tls=False)) as cluster:
        cluster.heal()
        yield cluster
