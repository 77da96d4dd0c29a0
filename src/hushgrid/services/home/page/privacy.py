"""The card that says what left the house, and whether the home could check the price."""

from collections import Counter
from html import escape

from hushgrid.services.home.status import HomeStatus
from hushgrid.services.web.document import card, details, paragraph

MEANINGS = {
    "hello": "Says that your home is online.",
    "acted": "Says that your home got the price, and acted on it.",
    "report of a flood": "Names a neighbour that sent far too much. It says nothing of your home.",
    "sign of life": "Says that your home is still there.",
    "directory": "The cooperative's own list of members, passed on.",
    "request for the newest record": "Asks for the newest price.",
    "request for a lost record": "Asks for a price that was sent to your box, and did not arrive.",
    "request for the time": "Asks a neighbour for the time, after your box's clock has jumped.",
    "time": "Tells a neighbour the time, after its clock has jumped.",
    "random seed": "A random number. Two homes use it to scramble their figures.",
    "ready": "Says that your home is ready for the next price.",
    "refusal": "Says that your home sits this round out.",
    "masked sum": "Your home's figures and some neighbours', added up and scrambled.",
    "masked share": "A scrambled part of a sum of many homes.",
    "masked bid": "How much power your home wants at each price, scrambled.",
    "estimate of the sealed total": "A scrambled total of all homes.",
    "ratio": "A scrambled total of all homes, passed on so that each can check the price.",
    "request for the ratio": "Asks a neighbour for the total of all homes.",
    "generator's next step": "Says how far a generator will move, while power is short or in surplus.",
    "generator's state and output": "Tells the operator what a generator that is enrolled as one is doing.",
    "proof": (
        "Shows that your home's figures are within its limit, without showing the figures. "
        "It also carries your kinds of device, which only the auditor can read."
    ),
    "keys of absent neighbours": "Lets the total be worked out without a neighbour that dropped out.",
    "evidence of its sum": "Shows that your home added up its neighbours' scrambled figures rightly.",
    "disputed seeds": "Random numbers that show which of two homes made a mistake.",
}
"""By the names in `traffic`."""
_CHECKS = {
    "agreed": "Your home checked this price for itself, and agrees with it.",
    "refused": "Your home checked the newest price, and refused it. Tell the cooperative's board.",
    "none": "",
}


def check_line(status: HomeStatus) -> str:
    verdict = status.check.verdict
    return paragraph(_CHECKS[verdict], "problem" if verdict == "refused" else "faint")


def privacy_card(status: HomeStatus) -> str:
    sent = status.traffic.last
    parts = [
        "<p><strong>Your readings stay at home</strong></p>",
        paragraph(
            "So do your settings and your plans. The figures that your home sends out to find a price are "
            "scrambled. They make sense only in a total of many homes."
        ),
        paragraph(
            "The operator learns, by your home's number, when it is online, whether it took part in each "
            "price and acted on it, and so whether you opted out of a peak event or paused in one. "
            "The board knows whose number that is, and pays by those records."
        ),
        paragraph(
            "The board's auditor, and nobody else, is told which kinds of device you have, such as a car or "
            "a battery, so that it can check that enough homes are like yours."
        ),
    ]
    if sent.messages:
        neighbours = sum(peer.startswith("host-") for peer in sent.to)
        whom = [f"{neighbours} neighbour{'s' * (neighbours > 1)}"] if neighbours else []
        whom += ["the cooperative"] if len(sent.to) > neighbours else []
        when = "For this price" if status.has_a_price else "When it last tried"
        count = f"{sent.messages} message{'s' * (sent.messages > 1)} ({sent.bytes / 1000:.1f} kB)"
        parts.append(paragraph(f"{when}, it sent {count} to {' and '.join(whom)}", "faint"))
        parts.append(details("messages", "See what they were", _listed(sent.to)))
    return card("traffic", "What left the house", parts)


def _listed(by_peer: dict[str, dict[str, int]]) -> str:
    counts: Counter[str] = Counter()
    for kinds in by_peer.values():
        for kind, count in kinds.items():
            counts.update(dict.fromkeys(kind.split(" with "), count))
    rows = (
        f"<dt>{MEANINGS.get(kind, '')}<dd>{count} sent. Technical name: {escape(kind)}"
        for kind, count in sorted(counts.items())
    )
    limit = "An operator that cheats could still learn something. The board's auditor watches for that."
    return f"<dl>{''.join(rows)}</dl>{paragraph(limit, 'faint')}"
