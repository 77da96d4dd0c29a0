"""A server's side of a call from the enrolment authority. `authority.enquiry` describes the exchange."""

import time

import msgspec

from hushgrid.protocol.releases import own_software
from hushgrid.system.errors import Rejected
from hushgrid.transport.fetching import MOST_FRAME_BYTES, is_about_parts
from hushgrid.transport.link import Link
from hushgrid.transport.membership import FileMembership

WHICH_SOFTWARE = b"hushgrid software\n"
_STARTED_AT = time.monotonic()


def answer_the_authority(
    membership: FileMembership, callers: dict[str, int], link: Link, frame: bytes
) -> None:
    def send(reply: bytes) -> None:
        link.send(reply, MOST_FRAME_BYTES)

    def take_offer() -> None:
        try:
            membership.take_offer(frame)
        except Rejected as error:
            link.close(str(error))
        except OSError:
            link.close("offer_not_kept")
        else:
            send(b"")

    if not frame:
        send(membership.waiting_offer() or membership.signed)  # it may have adopted that since the call began
        send(int(time.time()).to_bytes(8))
    elif frame == WHICH_SOFTWARE:
        send(msgspec.msgpack.encode(own_software(time.monotonic() - _STARTED_AT, callers)))
    elif is_about_parts(frame):
        membership.fetcher.hear(link, frame, send)
    elif hashes := membership.to_fetch(frame):
        membership.fetcher.fetch(link, hashes, send, take_offer)
    else:
        take_offer()
