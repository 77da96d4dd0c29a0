"""The noise that hides a home's messages.

*Masks* go on each edge in each secret round. They shrink by a factor of four a round and the smallest is
still above the largest bid allowed. They come from AES in counter mode, under a key that is drawn for one
pass and never stored.
"""

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.market.units import Ints

SECRET_ROUNDS = 3
FIRST_MASK_BITS = 52  # 450 GW either way
DECAY_BITS = 2
KEY_BYTES = 16
_ZEROS = bytes(1 << 16)


class Masks:
    def __init__(self, key: bytes) -> None:
        self._stream = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()

    def for_round(self, round_number: int, edges: slice, columns: int) -> Ints:
        noise = self._uniform(edges.stop - edges.start, columns)
        noise >>= 63 - FIRST_MASK_BITS + DECAY_BITS * round_number
        return noise

    def _uniform(self, rows: int, columns: int) -> Ints:
        size = rows * columns * 8
        spare = np.empty(rows * columns + 2, np.int64)  # the cipher wants room for one more block
        into, zeros = spare.view(np.uint8).data, memoryview(_ZEROS)
        for first in range(0, size, len(zeros)):
            self._stream.update_into(zeros[: size - first], into[first:])
        return spare[:-2].reshape(rows, columns)
