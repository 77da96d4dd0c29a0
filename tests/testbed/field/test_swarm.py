"""The load generator, against the product's own code and its servers."""

from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from hushgrid.consensus.masks import SecretEdge, edge_number
from hushgrid.consensus.members import seal_of
from hushgrid.consensus.plan import Role
from hushgrid.consensus.salts import salt_of
from hushgrid.market.traits import Traits
from hushgrid.proof import Context, Member, Row
from hushgrid.proof.keys import key_pair
from hushgrid.protocol import messages as m
from hushgrid.system.errors import BadInput
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.cluster.roster import CellRoster
from hushgrid_testbed.cluster.run_folder import RunFolder
from hushgrid_testbed.cluster.swarm import with_the_swarm
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults
from hushgrid_testbed.scenario.generate import Recipe, generate
from tests.fleet.support import Signer
from tests.testbed.cluster.runs import assert_checks_clean, hushgrid, lines
from tools.swarm import build


@pytest.mark.processes
def test_its_homes_clear_among_the_products_own_and_come_back_from_crashes(tmp_path: Path) -> None:
    faults = Faults(agent_churn=0.05, loss=0.01, duplicate=0.01, reorder=0.01, delay_ms=5, far_homes=0.05)
    scenario, out = tmp_path / "scenario", tmp_path / "run"
    generate(scenario, Recipe(60, 6, 3, faults=faults))
    result = hushgrid("run", scenario, "--out", out, "--field", "--swarm", "--cell-hosts", 30)
    assert result.returncode == 0, result.stdout + result.stderr
    assert_checks_clean(scenario, out)
    field = RunFolder(out).read_plan().field
    (process,) = field.swarm
    homes, records = set(field.agents_of(process)), lines(out / "ledger.jsonl")
    assert len(homes) > 50 and {record["status"] for record in records} == {"fresh"}
    crashed = [set(), set(), set()]
    for fault in lines(out / "faults.jsonl"):
        crashed[fault["interval"]].update(fault["agents"])
    assert crashed[0] & homes
    assert all(set(record["left_out"]) <= crashed[record["interval"]] for record in records)


@pytest.mark.slow
@pytest.mark.parametrize(("rating_kw", "first_kw"), [(100.0, 7.3), (20.0, -3.1), (500.0, 500.0)])
@pytest.mark.parametrize("portable", [False, True])
def test_its_proof_and_its_row_are_the_emulators_to_the_byte(
    rating_kw: float, first_kw: float, portable: bool
) -> None:
    from tools.swarm.bidding import Prover, packed  # importing it builds the native module
    from tools.swarm.compiled import native

    native.keep_portable(portable)
    context = Context(b"announcement", tuple(map(float, range(40))), b"token", b"plan")
    fleet = SimpleNamespace(cell_number=2, version=7, digest=bytes(32))
    secret, seal_key = bytes(range(32)), bytes(range(1, 33))
    member = Member(5, key_pair(secret).public, rating_kw, (5,))
    keys = SimpleNamespace(
        member=member, proving_key=key_pair(secret).private, proof_secret=secret, seal_key=seal_key
    )
    bid_kw = first_kw - np.linspace(-2, 5, 40).clip(0, 3)
    numbers = [edge_number(9, 0), edge_number(9, 1), *(edge_number(src, 9) for src in range(1, 6))]
    *edges, uncounted = [SecretEdge(each, layer, bytes([layer]) * 32) for layer, each in enumerate(numbers)]
    role = Role(out=[0, 1], into=[1, 2, 3, 4])

    bid, row = Prover(context, fleet).bid(keys, bid_kw, packed([uncounted, *edges]), 9, role)

    proved, masks = prove_openly(context, member, secret, bid_kw, b""), [each.mask(context) for each in edges]
    assert bid.salt == salt_of(context, proved.input, Traits.NONE, secret, seal_key)
    sealed = proved.input + seal_of(context, fleet, member, seal_key, bid.salt)
    assert (bid.proofs, row) == ([proved.proof], Row.sum(40, [sealed, *masks[2:]], masks[:2]).data)


@pytest.mark.slow
def test_a_directory_that_it_holds_is_acknowledged_and_a_newer_one_is_named() -> None:
    from tools.swarm.box import Box, Timers
    from tools.swarm.cell import Cell
    from tools.swarm.compiled import native
    from tools.swarm.home import Home, Lasting

    signer, street = Signer(), Mock()
    name, day = x509.Name([]), datetime(2020, 1, 1, tzinfo=UTC)
    authority = x509.CertificateBuilder(name, name, signer.public, 1, day, day).sign(signer.key, None)
    held = signer.opened()
    cell = Cell(CellRoster(held.for_hosts(1), []), authority.public_bytes(Encoding.DER), Mock())
    home = Home(street, Box(Timers(), 0, 0.0), Lasting(cell, Mock(number=1), Mock(), 0.0, 0.0, 0.0, None))

    for signed in (held.for_hosts(1), held.for_hosts(1, held.fleet.version)):
        home.take_event(native.FRAME, -2, m.encode(m.NewDirectory(signed)))
    answers = [m.decode(call.args[1]) for call in street.frame_faults.send.call_args_list]
    assert [(type(each), each.version) for each in answers] == [(m.Acted, cell.fleet.version)] * 2

    signer.sign(signer.changed(1, cohort=np.ones(4, np.int32)))
    with pytest.raises(NotImplementedError, match="NewDirectory"):
        home.take_event(native.FRAME, -2, m.encode(m.NewDirectory(signer.opened().for_hosts(1))))


def test_every_cell_keeps_a_hundredth_of_its_homes_for_the_products_code() -> None:
    agents = np.arange(7000)
    cell, generator = np.where(agents < 30, 0, 1 + agents % 3), agents < 30
    process = with_the_swarm((agents % 4).astype(np.int32), cell, generator)
    is_emulated = process < 4
    assert is_emulated[generator].all()
    assert all(0.01 <= is_emulated[cell == each].mean() < 0.02 for each in (1, 2, 3))
    assert np.bincount(process).all()


@pytest.mark.processes
def test_a_missing_compiler_is_named(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(build, "_BUILT", tmp_path)
    monkeypatch.setenv("CC", str(tmp_path / "no-compiler"))
    with pytest.raises(BadInput, match="a C compiler"):
        build.built()


@pytest.mark.parametrize("options", [{}, {"field": True, "record_transcripts": True}])
def test_what_it_cannot_play_is_refused(options: dict[str, bool]) -> None:
    with pytest.raises(BadInput, match="--swarm"):
        Options(swarm=True, **options)
