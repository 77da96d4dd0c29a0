/* HMAC-SHA256 of sixteen short messages at once, one in each lane (FIPS 180-4, section 6.2). */
#pragma once
#include "ciphers.h"

enum { HASH_LANES = 16 };
#ifdef __AVX512F__
#define HAS_WIDE_LANES true
#else
#define HAS_WIDE_LANES false /* in narrower registers this is slower than one message at a time */
#endif
typedef u32 hash_word __attribute__((vector_size(4 * HASH_LANES)));

#define TURNED(x, bits) ((x) >> (bits) | (x) << (32 - (bits)))

/* It spoils the block. */
static void compress_lanes(hash_word state[8], hash_word w[16]) {
    static const u32 K[64] = {
        0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
        0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
        0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
        0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
        0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
        0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
        0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
        0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
    };
    hash_word a = state[0], b = state[1], c = state[2], d = state[3], e = state[4], f = state[5], g = state[6],
              h = state[7];
    for (int first = 0; first < 64; first += 16) {
        UNROLLED for (int i = 0; i < 16; i++) {
            hash_word far = w[(i + 1) % 16], near = w[(i + 14) % 16];
            if (first)
                w[i] += (TURNED(far, 7) ^ TURNED(far, 18) ^ far >> 3) + w[(i + 9) % 16] +
                        (TURNED(near, 17) ^ TURNED(near, 19) ^ near >> 10);
            hash_word one =
                h + (TURNED(e, 6) ^ TURNED(e, 11) ^ TURNED(e, 25)) + ((e & f) ^ (~e & g)) + K[first + i] + w[i];
            hash_word two = (TURNED(a, 2) ^ TURNED(a, 13) ^ TURNED(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
            h = g, g = f, f = e, e = d + one, d = c, c = b, b = a, a = one + two;
        }
    }
    hash_word added[8] = {a, b, c, d, e, f, g, h};
    for (int i = 0; i < 8; i++) state[i] += added[i];
}

/* Hashes the padded key, and then a last block whose message has so many bytes. */
static void hash_after_key(hash_word state[8], const hash_word key[8], u32 pad, hash_word last[16], int size) {
    hash_word block[16];
    for (int i = 0; i < 16; i++) block[i] = (i < 8 ? key[i] : (hash_word){0}) ^ pad;
    for (int i = 0; i < 8; i++) state[i] = (hash_word){0} + HASH_START[i];
    compress_lanes(state, block);
    last[size / 4] |= 0x80u << (24 - 8 * (size % 4));
    last[15] += 8 * (HASH_BLOCK_BYTES + size);
    compress_lanes(state, last);
}

/* Each key is replaced by the HMAC of its message, which has under 56 bytes. */
static void hmac_in_lanes(u8 keys[][KEY_BYTES], u8 messages[][HASH_BLOCK_BYTES], int size, int count) {
    if (is_portable || !HAS_WIDE_LANES) {
        for (int i = 0; i < count; i++) hmac(keys[i], keys[i], KEY_BYTES, PIECES({messages[i], size}));
        return;
    }
    hash_word key[8] = {0}, message[16] = {0}, inner[16] = {0}, outer[8];
    for (int lane = 0; lane < count; lane++) {
        memset(messages[lane] + size, 0, 3);
        for (int i = 0; i < 8; i++) key[i][lane] = __builtin_bswap32(load(keys[lane] + 4 * i, 4));
        for (int i = 0; 4 * i < size; i++) message[i][lane] = __builtin_bswap32(load(messages[lane] + 4 * i, 4));
    }
    hash_after_key(inner, key, 0x36363636, message, size);
    hash_after_key(outer, key, 0x5c5c5c5c, inner, HASH_BYTES);
    for (int lane = 0; lane < count; lane++)
        for (int i = 0; i < 8; i++) memcpy(keys[lane] + 4 * i, &(u32){__builtin_bswap32(outer[i][lane])}, 4);
}
