"""The noise that hides a home's messages.

A *mask* goes on each edge's one secret message. They shrink by a factor of four a round and the smallest is
still above the largest bid allowed. They come from AES in counter mode, under a key that is drawn for one
pass and never stored. So any of them can be drawn again, from its place in the stream.
"""

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from hushgrid.market.units import Ints

SECRET_ROUNDS = 3
FIRST_MASK_BITS = 56  # 7 TW either way
DECAY_BITS = 2
KEY_BYTES = 16
_ZEROS = bytes(1 << 16)


class Masks:
    def __init__(self, key: bytes, with_checksum: bool = False) -> None:
        """A checksum, in the last column, fills all 64 bits. So its masks must too."""
        self._with_checksum = with_checksum
        self._aes = algorithms.AES(key)
        self._stream = Cipher(self._aes, modes.CTR(bytes(16))).encryptor()

    def for_round(self, round_number: int, edges: int, columns: int) -> Ints:
        return self._sized(self._uniform(edges, columns), round_number)

    def again(self, round_number: int, places: Ints, columns: int) -> Ints:
        """Rows that `for_round` has given, by how many it had given before each."""
        first_block, is_halfway = np.divmod(places[:, None] * columns, 2)
        counters = np.zeros((len(places), columns // 2 + 1, 2), ">u8")
        counters[..., 1] = first_block + np.arange(columns // 2 + 1)
        drawn = Cipher(self._aes, modes.ECB()).encryptor().update(counters.reshape(-1).view(np.uint8).data)
        words = np.frombuffer(drawn, np.int64).reshape(len(places), 2 * counters.shape[1])
        return self._sized(np.where(is_halfway, words[:, 1 : columns + 1], words[:, :columns]), round_number)

    def _sized(self, noise: Ints, round_number: int) -> Ints:
        last = noise[:, -1].copy()
        noise >>= 63 - FIRST_MASK_BITS + DECAY_BITS * round_number
        if self._with_checksum:
            noise[:, -1] = last
        return noise

    def _uniform(self, rows: int, columns: int) -> Ints:
        size = rows * columns * 8
        spare = np.empty(rows * columns + 2, np.int64)  # the cipher wants room for one more block
        into, zeros = spare.view(np.uint8).data, memoryview(_ZEROS)
        for first in range(0, size, len(zeros)):
            self._stream.update_into(zeros[: size - first], into[first:])
        return spare[:-2].reshape(rows, columns)
