"""An operator that withholds the directory can't keep a host sealing for a stolen auditor's key."""

from unittest import mock

import pytest

from tests.authority.enrolled import Enrolled

HOST = "host-1"


def renewed(enrolled: Enrolled):
    enrolled.enroll(f"renew {HOST}")
    enrolled.copy("node.crt", HOST)
    return enrolled.membership(HOST)


@pytest.mark.parametrize("broker", [False, True])
def test_a_renewed_host_seals_nothing_for_a_revoked_key_though_the_directory_is_withheld(tmp_path, broker):
    enrolled = Enrolled(tmp_path, 2, broker=broker)
    running = enrolled.membership(HOST)
    stolen = running.seal_key
    enrolled.enroll("replace-auditor-key")
    assert renewed(enrolled).seal_key == stolen is not None  # the replicas may not have the new key yet

    enrolled.enroll("revoke-auditor-keys")
    restarted = renewed(enrolled)
    running.refresh()
    for host in (running, restarted):
        assert host.seal_key is None
        assert "copy the newest directory.signed" in host.key_problem
        host.adopt((enrolled.grid / "directory.signed").read_bytes())
        assert host.seal_key not in (None, stolen)
        assert host.key_problem is None


def test_the_directory_from_between_the_two_steps_is_new_enough(tmp_path):
    enrolled = Enrolled(tmp_path, 2)
    enrolled.enroll("replace-auditor-key")
    enrolled.copy("directory.signed", HOST)
    enrolled.enroll("revoke-auditor-keys")
    assert renewed(enrolled).seal_key is not None


def test_a_host_that_is_kept_from_its_next_certificate_seals_nothing_once_its_own_has_expired(tmp_path):
    enrolled = Enrolled(tmp_path, 2, broker=True)
    running = enrolled.membership(HOST)
    expires_at = running.identity.credential.expires_at
    for after_s in (-1, 1):
        with mock.patch("time.time", return_value=expires_at + after_s):
            assert (running.seal_key is None) == (after_s > 0)
