/* BLAKE2b-256 (RFC 7693) and ChaCha20 (RFC 8439), for the verifier's challenges. They see only public data.
 * The prover gets the same from Python's libraries, so a slip here fails every true proof. */
#pragma once
#include "base.h"

enum { HASH_BYTES = 32, HASH_BLOCK_BYTES = 128, MOST_HASHED_BYTES = 6 * HASH_BLOCK_BYTES };

static const u64 BLAKE_IV[8] = {0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
                                0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179};

/* The order of the message's words in each round, one hexadecimal digit for each. */
static const u64 BLAKE_SIGMA[10] = {0x0123456789abcdef, 0xea489fd61c02b753, 0xb8c052fdae367194, 0x7931dcbe265a40f8,
                                    0x905724afe1bc683d, 0x2c6a0b834d75fe19, 0xc51fed4a0763928b, 0xdb7ec13950f4862a,
                                    0x6fe9b308c2d714a5, 0xa2847615fb9e3cd0};

/* Both mix four words of sixteen at a time: the columns, and then the diagonals. */
static const u8 QUARTERS[8][4] = {{0, 4, 8, 12},  {1, 5, 9, 13},  {2, 6, 10, 14}, {3, 7, 11, 15},
                                  {0, 5, 10, 15}, {1, 6, 11, 12}, {2, 7, 8, 13},  {3, 4, 9, 14}};

#define ROTATE_RIGHT(x, bits, width) ((x) >> (bits) | (x) << ((width) - (bits)))

/* One word from each of four messages, which are hashed side by side. */
typedef u64 blake_words __attribute__((vector_size(32)));
enum { MESSAGES = 4 };

INLINE void blake_block(blake_words h[8], const blake_words m[16], u64 bytes_so_far, bool is_last) {
    blake_words v[16];
    UNROLLED for (int i = 0; i < 16; i++) v[i] = i < 8 ? h[i] : (blake_words){0} + BLAKE_IV[i - 8];
    v[12] ^= bytes_so_far;
    v[14] ^= -(u64)is_last;
    for (int round = 0; round < 12; round++) {
        UNROLLED for (int i = 0; i < 16; i++) {
            const u8 *q = QUARTERS[i / 2];
            v[q[0]] += m[BLAKE_SIGMA[round % 10] >> (60 - 4 * i) & 15] + v[q[1]];
            v[q[3]] = ROTATE_RIGHT(v[q[3]] ^ v[q[0]], i % 2 ? 16 : 32, 64);
            v[q[2]] += v[q[3]];
            v[q[1]] = ROTATE_RIGHT(v[q[1]] ^ v[q[2]], i % 2 ? 63 : 24, 64);
        }
    }
    UNROLLED for (int i = 0; i < 8; i++) h[i] ^= v[i] ^ v[i + 8];
}

/* Replaces each state by the hash of the label, that state and its data. They come to `MOST_HASHED_BYTES` at most. */
INLINE void chain(u8 state[MESSAGES][HASH_BYTES], u8 label, const u8 *data[MESSAGES], size_t data_bytes) {
    size_t size = 1 + HASH_BYTES + data_bytes;
    u64 message[MESSAGES][MOST_HASHED_BYTES / 8];
    for (int i = 0; i < MESSAGES; i++) {
        u8 *bytes = (u8 *)message[i];
        bytes[0] = label;
        memcpy(bytes + 1, state[i], HASH_BYTES);
        memcpy(bytes + 1 + HASH_BYTES, data[i], data_bytes);
        memset(bytes + size, 0, -size % HASH_BLOCK_BYTES);
    }
    blake_words h[8] = {{0}}, m[16];
    for (int w = 0; w < 8; w++) h[w] += BLAKE_IV[w];
    h[0] ^= 0x01010000 | HASH_BYTES;
    for (size_t at = 0; at < size; at += HASH_BLOCK_BYTES) {
        for (size_t w = at / 8; w < at / 8 + 16; w++)
            m[w % 16] = (blake_words){message[0][w], message[1][w], message[2][w], message[3][w]};
        bool is_last = size - at <= HASH_BLOCK_BYTES;
        blake_block(h, m, is_last ? size : at + HASH_BLOCK_BYTES, is_last);
    }
    for (int i = 0; i < MESSAGES; i++) memcpy(state[i], (u64[]){h[0][i], h[1][i], h[2][i], h[3][i]}, HASH_BYTES);
}

/* One word from each of eight blocks. */
typedef u32 chacha_words __attribute__((vector_size(32)));
enum { CHACHA_BLOCKS = 8, CHACHA_BYTES = 64 * CHACHA_BLOCKS };

/* Writes the key stream for a nonce of zero. It goes on to the next multiple of `CHACHA_BYTES`. */
INLINE void chacha(u8 *out, size_t size, const u8 key[HASH_BYTES]) {
    u32 start[16] = {0x61707865, 0x3320646e, 0x79622d32, 0x6b206574};
    memcpy(start + 4, key, HASH_BYTES);
    for (size_t at = 0; at < size; at += CHACHA_BYTES, start[12] += CHACHA_BLOCKS) {
        chacha_words first[16] = {[12] = {0, 1, 2, 3, 4, 5, 6, 7}}, v[16];
        UNROLLED for (int w = 0; w < 16; w++) v[w] = first[w] += start[w];
        for (int double_round = 0; double_round < 10; double_round++) {
            UNROLLED for (int i = 0; i < 16; i++) {
                const u8 *q = QUARTERS[i / 2];
                v[q[0]] += v[q[1]];
                v[q[3]] = ROTATE_RIGHT(v[q[3]] ^ v[q[0]], i % 2 ? 24 : 16, 32);
                v[q[2]] += v[q[3]];
                v[q[1]] = ROTATE_RIGHT(v[q[1]] ^ v[q[2]], i % 2 ? 25 : 20, 32);
            }
        }
        u32 word[16][CHACHA_BLOCKS];
        UNROLLED for (int w = 0; w < 16; w++) v[w] += first[w];
        memcpy(word, v, sizeof word);
        for (int block = 0; block < CHACHA_BLOCKS; block++)
            UNROLLED for (int w = 0; w < 16; w++) memcpy(out + at + 64 * block + 4 * w, &word[w][block], 4);
    }
}
