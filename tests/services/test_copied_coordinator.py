"""Two processes run with one coordinator's key."""

import shutil

import pytest

from tests.authority.enrolled import COORDINATOR, Enrolled
from tests.support import eventually

COPY = "coordinator-copy"


@pytest.mark.processes
def test_a_running_copy_of_the_coordinator_stands_back_until_the_first_has_gone(tmp_path):
    with Enrolled(tmp_path, 1, "--period-s", 2, broker=True) as enrolled:
        enrolled.start()
        enrolled.await_fresh(10)
        without_its_past = shutil.ignore_patterns("data", "log")
        shutil.copytree(enrolled.machine(COORDINATOR), enrolled.machine(COPY), ignore=without_its_past)
        enrolled.start(COPY)
        reports = [enrolled.machine(name) / "data/health.json" for name in (COORDINATOR, COPY)]
        eventually(reports[1].exists)
        eventually(lambda: any('"is_superseded":true' in report.read_text() for report in reports))
        enrolled.await_fresh(10)
        enrolled.stop(COORDINATOR)
        enrolled.await_fresh(10)
