"""What a failing disk does to a file."""

import random


def damaged(data: bytes, draw: random.Random) -> bytes:
    """With one bit flipped, or its end cut off."""
    if not data:
        return data
    at = draw.randrange(len(data))
    if draw.random() < 0.3:
        return data[:at]
    return data[:at] + bytes([data[at] ^ 1 << draw.randrange(8)]) + data[at + 1 :]
