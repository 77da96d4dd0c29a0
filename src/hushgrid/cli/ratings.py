"""A rating, as the options of `init` and `enroll` give it."""

import argparse
import contextlib

from hushgrid.authority.fuses import rating_of_fuse
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.system.errors import BadInput


def add_rating_arguments(parser: argparse.ArgumentParser, whose: str, *, required: bool = False) -> None:
    """Either option sets `rating_kw`."""
    either = parser.add_mutually_exclusive_group(required=required).add_argument
    meaning = f"the main fuse of {whose}, such as 3x25, which gives the most that it may bid"
    either("--fuse", dest="rating_kw", type=_parse_fuse, metavar="PHASESxAMPS", help=meaning)
    either("--rating-kw", type=parse_rating, help="or that rating itself")


def parse_rating(text: str) -> float:
    """Returns it in kW. Every agent has one, since its bids are proved against it."""
    with contextlib.suppress(ValueError):
        if 0 < float(text) <= MAX_AGENT_KW:
            return float(text)
    raise argparse.ArgumentTypeError(
        f"every agent needs a rating: give a number of kW above 0 and up to {MAX_AGENT_KW:.0f}, not {text!r}"
    )


def _parse_fuse(text: str) -> float:
    try:
        return rating_of_fuse(text)
    except BadInput as error:
        raise argparse.ArgumentTypeError(str(error)) from error
