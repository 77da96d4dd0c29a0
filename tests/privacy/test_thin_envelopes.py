"""The board signs no envelopes that leave a few homes alone in responding to the price."""

import numpy as np
import pytest

from hushgrid.authority.register import Register
from tests.authority.enrolled import Enrolled, hushgrid
from tests.support import free_port

HOMES = 20


@pytest.mark.parametrize(
    ("import_kw", "is_signed"),
    [
        ([2] * 19 + [11], False),
        ([2] * 19, False),  # the last home has no limit
        ([3] * 16 + [4] * 4, False),
        ([2] * 19 + [2.5], True),
        ([2] * 15, True),
        ([4] * 19, True),
        ([2], True),
    ],
)
def test_tight_envelopes_for_the_crowd_and_a_wide_one_for_a_few_are_refused(tmp_path, import_kw, is_signed):
    grid, envelopes = tmp_path / "grid", tmp_path / "envelopes.csv"
    servers = (f"--{role}=127.0.0.1:{free_port()}" for role in ("auditor", "coordinator", "broker"))
    assert hushgrid("init", grid, "--island", "--rating-kw=100", *servers)[0] == 0
    assert hushgrid("enroll", grid, "host", "--homes", HOMES + 1, "--generators", 1)[0] == 0
    assert hushgrid("enroll", grid, "retire", HOMES)[0] == 0
    rows = (f"{agent},{kw},2\n" for agent, kw in enumerate(import_kw))
    envelopes.write_text("agent,import_kw,export_kw\n" + "".join(rows))
    before = (grid / "directory.signed").read_bytes()
    code, _ = hushgrid("enroll", grid, "terms", "--envelopes", envelopes, "--trust-clock")
    assert (code, (grid / "directory.signed").read_bytes() != before) == (0 if is_signed else 2, is_signed)


@pytest.mark.parametrize(("crowd_kw", "its_kw"), [(2, 2.5), (4, np.inf)])
@pytest.mark.parametrize("command", ["hosts --count 1", "agents host-0 --homes 1"])
def test_a_home_that_joins_later_gets_the_widest_envelope_that_hides_it(tmp_path, crowd_kw, its_kw, command):
    grid, envelopes = Enrolled(tmp_path, 1, broker=True), tmp_path / "envelopes.csv"
    envelopes.write_text("agent,import_kw,export_kw\n" + "".join(f"{n},{crowd_kw},2\n" for n in range(5)))
    grid.enroll(f"terms --envelopes {envelopes} --trust-clock")
    grid.enroll(command)
    terms = Register.load(grid.grid / "authority").directory.fleet.terms[-1]
    assert terms.envelopes_of(np.arange(7))[0].tolist() == [*[crowd_kw] * 5, np.inf, its_kw]
