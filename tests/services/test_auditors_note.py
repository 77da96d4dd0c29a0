"""The auditor's note outlasts its log, but must not carry a record into another deployment."""

import shutil

from tests.findings.enrolled import Enrolled


def test_a_new_deployment_in_the_same_folder_clears_with_no_boot_in_between(tmp_path):
    for _ in range(2):
        with Enrolled(tmp_path / "site", 1, "--period-s", 2) as enrolled:
            enrolled.start()
            enrolled.await_fresh(10)
        shutil.rmtree(tmp_path / "site")
