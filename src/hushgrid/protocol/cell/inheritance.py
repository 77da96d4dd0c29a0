"""What an earlier leader had done of an interval, as the hosts tell it. No one host's word can spoil it."""

from collections.abc import Mapping

from hushgrid.protocol.messages import Hello


class Inheritance:
    def __init__(self, hellos: Mapping[int, Hello], interval: int) -> None:
        self._begun = {host: hello for host, hello in hellos.items() if has_begun(hello, interval)}

    def passes(self, lone_claim_at_most: int) -> int:
        *_, second, highest = sorted([0, 0, *(hello.pass_number for hello in self._begun.values())])
        return min(highest, second + lone_claim_at_most)

    def gate_closed_at(self, now: float, hosts: int) -> float | None:
        """With no period, nothing else says when. It is the second earliest claim, if there can be two."""
        claims = sorted(min(hello.gate_closed_at, now) for hello in self._begun.values())
        return [*claims, None, None][1 if hosts > 1 else 0]


def has_begun(hello: Hello, interval: int) -> bool:
    return hello.pass_number > 0 and hello.pass_interval == interval
