"""Which of a table's titles means which column, and whether it is in the column's unit.

Case, spaces and punctuation in a title don't count. A column whose name ends in `_kw` is a power, and one
whose name has the word `price` is a price. A note in brackets after either must be a known unit.
"""

import re
from collections.abc import Sequence
from contextlib import suppress

from hushgrid.system.unit_names import factor_to_mwh, fits_kilowatts, names_kilowatts, words_of

_NOTE = re.compile(r"[(\[](.*)[)\]]\s*$")
_LONGEST_TITLE = 100


def note_of(title: str) -> str:
    """Returns what a title has in brackets at its end."""
    found = _NOTE.search(title[:_LONGEST_TITLE])
    return found[1].strip() if found else ""


def places_of(titles: Sequence[str], names: Sequence[str]) -> dict[str, list[int]]:
    """Returns the places of the titles that mean each name, for the names that have any."""
    by_letters = {_letters(name): name for name in names}
    places: dict[str, list[int]] = {}
    for place, title in enumerate(title[:_LONGEST_TITLE] for title in titles):
        bare = _letters(_NOTE.sub("", title))
        name = by_letters.get(_letters(title)) or by_letters.get(bare)
        if not name and f"{bare}kw" in by_letters and names_kilowatts(words_of(note_of(title))):
            name = by_letters[f"{bare}kw"]
        if name:
            places.setdefault(name, []).append(place)
    return places


def fault_of_titles(titles: Sequence[str], names: Sequence[str], converts: str = "") -> str | None:
    """Returns why those columns can't be read as they are, or None.

    `converts` is a column that may be in any unit, since the caller reads that from its note.
    """
    places = places_of(titles, names)
    for name, (place, *more) in places.items():
        if more:
            return f"column {name} comes twice: keep only one"
        if name != converts and not _fits(name, note := note_of(titles[place])):
            return f"column {name} is in {note}: give powers in kW, and prices per MWh, with no other note"
    taken = {found[0] for found in places.values()}
    others = [title[:_LONGEST_TITLE] for place, title in enumerate(titles) if place not in taken]
    for name in (name for name in names if name.endswith("_kw") and name not in places):
        for title in others:
            if _spaced(name.removesuffix("_kw")) in _spaced(title):
                return f"column {title!r} looks like {name}: give it in kW under that name, or rename it"
    return None


def _fits(name: str, note: str) -> bool:
    if "price" in name.split("_"):
        with suppress(ValueError):
            return factor_to_mwh(note) in (None, 1)
        return False
    return not name.endswith("_kw") or fits_kilowatts(words_of(note))


def _spaced(title: str) -> str:
    """Returns its words, each between spaces. A capital inside a word starts another."""
    return f" {' '.join(words_of(re.sub('(?<=[a-z])(?=[A-Z])', ' ', title)))} "


def _letters(title: str) -> str:
    return re.sub(r"[^\w\0\ufffd%]|_", "", title).casefold()
