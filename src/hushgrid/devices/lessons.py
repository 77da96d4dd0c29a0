"""Keeps what has been learnt of a device among its port's notes, so that it outlasts a restart. No I/O.

It is dropped once the device's rating in the home's file changes, since that is how an owner mends a mistake.
"""

import math

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.following import USUAL_ERROR, Reach, Response, Seen

_PREFIX = "learnt "
_WAYS = "draws", "gives"


def keep(port: Port, response: Response, peak_kw: float) -> None:
    """`peak_kw` is the most that a car has drawn in its stay."""
    notes = {"peak": round(peak_kw, 1)} if peak_kw > 0 else {}
    for way, reach in zip(_WAYS, (response.draws, response.gives), strict=True):
        if reach.share != 1:
            notes[f"{way} share"] = reach.share
        if reach.most_kw < math.inf:
            notes |= {f"{way} most": reach.most_kw, f"{way} lifted": reach.is_lifted}
    if response.strays and response.miss:
        notes |= {"told": response.miss.told_kw, "did": response.miss.did_kw, "slow": response.may_be_slow}
    if notes:
        notes |= {"rating": port.rated_kw, "wait": response.wait}
    port.kept.update({_PREFIX + name: float(value) for name, value in notes.items()})
    for name in _notes(port).keys() - notes.keys():  # in place, since other threads keep other keys
        del port.kept[_PREFIX + name]


def recalled(port: Port) -> Response:
    notes = _notes(port)
    if notes.get("rating") != port.rated_kw:
        return Response()
    draws, gives = (_reach(notes, way) for way in _WAYS)
    miss = Seen(notes["told"], notes["told"], notes["told"], notes["did"]) if "told" in notes else None
    wait, may_be_slow = round(notes["wait"]), bool(notes.get("slow", True))
    return Response(draws, gives, strays=miss is not None, miss=miss, wait=wait, may_be_slow=may_be_slow)


def recalled_peak_kw(port: Port) -> float:
    return _notes(port).get("peak", 0.0)


def _reach(notes: dict[str, float], way: str) -> Reach:
    """A large shortfall may have been mended meanwhile, so no cut is scaled up until it has shown again."""
    share = notes.get(f"{way} share", 1.0)
    most_kw, is_lifted = notes.get(f"{way} most", math.inf), bool(notes.get(f"{way} lifted"))
    return Reach(share, most_kw, is_proportion=share > 1 - USUAL_ERROR, is_lifted=is_lifted)


def _notes(port: Port) -> dict[str, float]:
    kept = port.kept.copy()
    return {name.removeprefix(_PREFIX): kept[name] for name in kept if name.startswith(_PREFIX)}
