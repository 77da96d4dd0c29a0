"""How a network address is spelled in configs and on the command line."""

import re

_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9_.-]{1,253})):([0-9]{1,5})")


def parse_address(address: str) -> tuple[str, int]:
    match = _ADDRESS.fullmatch(address)
    if match is None or not 0 < int(match[3]) < 65536:
        raise ValueError(
            f"{address!r} is not an address, such as 10.0.0.5:7400, grid.example:7400 or [::1]:7400"
        )
    return match[1] or match[2], int(match[3])
