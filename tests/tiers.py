"""A pytest plugin that picks the quick tier, starts the longest tests first, and checks every xfail."""

import sys

import pytest

_STARTS_A_PROCESS = {"subprocess.Popen", "os.fork", "os.posix_spawn"}

_quick, _running = set(), []


def pytest_addoption(parser):
    parser.addoption(
        "--quick",
        action="store_true",
        help="run the first case of each test that is marked neither `processes` nor `slow`",
    )


def pytest_configure(config):
    for marker in (
        "processes(minutes=0): it starts real processes. A file that takes minutes says how many",
        "slow: it starts no process, but one case takes over two seconds",
    ):
        config.addinivalue_line("markers", marker)


def pytest_collection_modifyitems(config, items):
    items.sort(key=_minutes, reverse=True)
    first_cases = {}
    for item in items:
        if not item.get_closest_marker("processes") and not item.get_closest_marker("slow"):
            first_cases.setdefault((item.path, item.originalname), item)
    _quick.update(first_cases.values())
    if config.getoption("quick"):
        config.hook.pytest_deselected(items=list(set(items) - _quick))
        items[:] = first_cases.values()
    sys.addaudithook(_refuse_processes)


@pytest.hookimpl(specname="pytest_collection_modifyitems", trylast=True)
def pytest_deal_the_slow_tests(config, items):
    """Workers steal by count, so the slow tests would otherwise be left to a few of them, at the end."""
    if hasattr(config, "workerinput") and not any(item.get_closest_marker("processes") for item in items):
        slow = [item for item in items if item.get_closest_marker("slow")]
        rest = [item for item in items if not item.get_closest_marker("slow")]
        items[:] = dealt(slow, rest, config.workerinput["workercount"])


def dealt(slow, rest, workers):
    """Returns the order in which `--dist worksteal` starts each worker on an even share of the slow ones."""
    order, total = [], len(slow) + len(rest)
    for worker in range(workers):
        own = slow[workers - 1 - worker :: workers]
        room = (total - len(order)) // (workers - worker) - len(own)
        order, rest = order + own + rest[:room], rest[room:]
    return order


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    _running[:] = [item]
    try:
        return (yield)
    finally:
        _running.clear()


def pytest_itemcollected(item):
    for mark in item.iter_markers("xfail"):
        if not all(mark.kwargs.get(name) for name in ("strict", "raises", "reason")):
            problem = "an xfail needs strict=True, raises= and reason="
            item.ihook.pytest_collectreport(report=pytest.CollectReport(item.nodeid, "failed", problem, []))


def _minutes(item):
    return max((mark.kwargs.get("minutes", 0) for mark in item.iter_markers("processes")), default=0)


def _refuse_processes(event, _arguments):
    if event in _STARTS_A_PROCESS and _quick.intersection(_running):
        pytest.fail("this test starts a process, so it needs @pytest.mark.processes")
