"""usage: lying_node.py ORDERS COMMAND...

A hushgrid node that tells whichever lie the file ORDERS names, and is honest while there is no such file.
It prints a line each time that a lie strikes. It runs in the node's process, and never in the driver's.
"""

import contextlib
import random
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from hushgrid.cli.main import main
from hushgrid.proof import UNITS_PER_KW, Commitment, Row, commit_sealed
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import cell_pass, proof_book
from hushgrid.protocol.coordinator import clearing, summing
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.device.device_pass import DevicePass
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.record import pack_flags, unpack_flags
from hushgrid.protocol.step import Context
from hushgrid.services.host import host
from hushgrid_testbed.faults.liars import forge, row_of

ORDERS = Path(sys.argv.pop(1))
LIE_KW = 60
"""It is enough to move the price by several percent."""
remembered = {}
draw = random.Random(ORDERS.name)


def is_told(*lies):
    with contextlib.suppress(FileNotFoundError):
        return ORDERS.read_text() in lies
    return False


def strikes(*lies):
    """Returns whether it is to tell one of these lies now, and prints so if it is."""
    told = [lie for lie in lies if is_told(lie)]
    for lie in told:
        print(f"the lie struck: {lie}\n", end="", flush=True)
    return bool(told)


def instead_of(owner, name):
    """Replaces a function with one that is given the honest function first."""

    def install(altered):
        honest = getattr(owner, name)
        setattr(owner, name, lambda *args, **named: altered(honest, *args, **named))

    return install


def lie_for(row):
    return row_of([LIE_KW * UNITS_PER_KW] * Row(row).probes)


def more(row):
    return (Row(row) + lie_for(row)).data


def with_more_demand(total, inputs_to_match):
    inputs = Commitment(total.inputs[0])
    if inputs_to_match:
        inputs += commit_sealed(lie_for(total.rows[0]))
    rows = [more(total.rows[0]), *total.rows[1:]]
    return replace(total, rows=rows, inputs=[inputs.data, *total.inputs[1:]])


def garbled(value):
    """Returns it with one part changed at random."""
    match value:
        case msgspec.Struct():
            field = draw.choice([each for each in value.__struct_fields__ if each != "plan"])
            return replace(value, **{field: garbled(getattr(value, field))})
        case bytes():
            return draw.choice([b"", value[:-1], value + value, draw.randbytes(len(value))])
        case list() if value:
            return draw.choice([[], value + value, [garbled(value[0]), *value[1:]]])
        case dict():
            return {key: garbled(each) for key, each in value.items()} | {2**40: b""}
        case bool():
            return not value
        case int():
            return draw.choice([0, value + 1, 2**31 - 1])
    return value


# As a member.


@instead_of(host, "prove_bids")
def _(honest, job, prove, *rest, **named):
    def lying(context, member, secret, bid_kw, fresh):
        if strikes("beyond_its_rating"):
            return forge(context, member, secret, 0 * bid_kw + 1.01 * member.rating_kw, fresh)
        if member.number in remembered and strikes("last_proof"):
            return remembered[member.number]
        remembered[member.number] = proved = prove(context, member, secret, bid_kw, fresh)
        if strikes("false_row") or is_told("false_edge"):
            return proved._replace(input=Row(more(proved.input.data)))
        return proved

    return honest(job, lying, *rest, **named)


@instead_of(Masking, "commitments")
def _(honest, masking):
    claims = honest(masking)
    if strikes("false_edge"):
        edge = next(iter(masking._heard.values()))
        claims[edge.number] = commit_sealed(Row(more(edge.mask(masking._context).data))).data
    return claims


@instead_of(DevicePass, "_hand_in")
def _(honest, own, *rest):
    remembered["role"] = own.role
    return honest(own, *rest)


def false_branch(branch):
    below = [each for child, own in remembered["role"].children.items() for each in (child, *own)]
    if strikes("lists_everyone"):
        return replace(branch, hosts=[branch.hosts[0], *below])
    return replace(branch, row=more(branch.row)) if strikes("false_sum") else branch


@instead_of(sys.modules[DevicePass.__module__], "sign_branch")
def _(honest, branch, *rest):
    return honest(false_branch(branch), *rest)


def from_a_member(said):
    if isinstance(said, m.HandIn | m.Branch):
        if strikes("silent"):
            return []
        if strikes("rubbish"):
            return [*(garbled(said) for _ in range(4)), said]
        if strikes("repeats"):
            return [said] * 3
    if not isinstance(said, m.HandIn):
        return [said]
    if said.keys and strikes("false_key"):
        said = replace(said, keys={edge: key[::-1] for edge, key in said.keys.items()})
    if said.bid and strikes("false_down"):
        said = replace(said, bid=replace(said.bid, down=b"\x30"))
    return [replace(said, branches=[each if each.signed else false_branch(each) for each in said.branches])]


# As a concentrator, or as the operator.


def false_state(state):
    total = state.reply.total if isinstance(state.reply, m.Summed) else None
    if not (total and strikes("cell_total", "cell_total_and_inputs")):
        return state
    total = with_more_demand(total, is_told("cell_total_and_inputs"))
    return replace(state, reply=replace(state.reply, total=total))


def from_a_server(said):
    match said:
        case m.CellStates():
            return replace(said, cells={cell: false_state(state) for cell, state in said.cells.items()})
        case m.Proofs() | m.AskSeals() if strikes("another_plans_proofs"):
            return replace(said, plan=said.plan ^ 1)
        case m.Proofs() if strikes("last_passes_proofs"):
            return replace(said, bids={each: remembered["bids"][each] for each in said.bids})
        case m.Proofs():
            remembered.setdefault("bids", {}).update(said.bids)
        case m.AskOpening() if strikes("old_directory"):
            return replace(said, announce=replace(said.announce, version=said.announce.version - 1))
    return said


@instead_of(Context, "send")
def _(honest, context, peers, message):
    peers = [*peers]
    for each in from_a_member(from_a_server(message)):
        honest(context, peers, each)


@instead_of(SealedTotals, "of")
def _(honest, fleet, *rest):
    sealed = honest(fleet, *rest)
    if strikes("total", "total_and_inputs"):
        return with_more_demand(sealed, is_told("total_and_inputs"))
    participants = unpack_flags(sealed.participants, fleet.agents)
    if (fleet.active & ~participants).any() and strikes("set_without_proofs"):
        nobody = pack_flags(participants & ~participants)
        return replace(sealed, participants=pack_flags(fleet.active), left_out=nobody)
    return sealed


@instead_of(Unsealing, "verdict")
def _(honest, *args):
    verdict = honest(*args)
    if strikes("lines"):
        (one, one_kw), (other, other_kw), *_ = verdict.generators.items()
        return verdict._replace(generators=verdict.generators | {one: one_kw + 5, other: other_kw - 5})
    if strikes("price"):
        was = verdict.bracket
        far_end = max(was.price_lo, was.price_hi, key=lambda end: abs(end - was.price))
        rest = was.price_lo, was.price_hi, was.fill, was.total_lo_kw, was.total_hi_kw
        return verdict._replace(bracket=type(was)(far_end, *rest))
    return verdict


@instead_of(clearing, "contradiction")
def _(honest, *args):
    return None if is_told("price", "lines") else honest(*args)


@instead_of(proof_book, "verify")
def _(honest, context, proofs):
    if not strikes("checks_nothing"):
        return honest(context, proofs)
    return SimpleNamespace(inputs={member.number: Commitment(proof[:64]) for member, proof in proofs})


for module in (cell_pass, summing, clearing):
    instead_of(module, "false_rows")(
        lambda honest, claims: [] if is_told("total", "checks_nothing") else honest(claims)
    )

sys.exit(main())
