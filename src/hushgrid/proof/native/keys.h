/* A member's key, from its X25519 key, as in XEdDSA. X25519 uses the same curve in Montgomery's form,
 * v^2 = u^3 + A u^2 + u, and publishes u alone. Of the two points that have it, the key is that with an even x. */
#pragma once
#include "secret_sum.h"

enum { X25519_BYTES = 32, MONTGOMERY_A = 486662 };

/* Returns false if u is p or more, lies on the twist, or has small order. */
static bool write_public_key(u8 out[POINT_BYTES], const u8 u_bytes[X25519_BYTES]) {
    field u, a = {{MONTGOMERY_A}}, a_plus_two = {{MONTGOMERY_A + 2}};
    if (!field_read(&u, u_bytes)) return false;
    /* x^2 = n/d and y = (u - 1)/w. One power gives both: if r^2 = 1/(n d w^2), x = n w r and 1/w = n d w r^2. */
    field w = field_add(u, FIELD_ONE), d = field_add(field_mul(u, field_add(u, a)), FIELD_ONE);
    field nw = field_mul(field_mul(field_sub(FIELD_ZERO, a_plus_two), u), w);
    field ndw = field_mul(nw, d), ndww = field_mul(ndw, w), r = field_power(ndww);
    if (!field_is_zero(field_sub(square_and_mul(r, 1, ndww), FIELD_ONE))) r = field_mul(r, ROOT_OF_MINUS_ONE);
    if (!field_is_zero(field_sub(square_and_mul(r, 1, ndww), FIELD_ONE))) return false;
    field x = field_canonical(field_mul(nw, r));
    field_write(out, x.limb[0] & 1 ? field_sub(FIELD_ZERO, x) : x);
    field_write(out + 32, field_mul(field_sub(u, FIELD_ONE), square_and_mul(r, 1, ndw)));
    addend q;
    return read_point(&q, out) == LARGE_ORDER;
}

/* Writes the private key, and then the public one. Whether it negates them is as secret as they are. */
static void write_key_pair(u8 out[SCALAR_BYTES + POINT_BYTES], const table *base, const u8 secret[X25519_BYTES]) {
    scalar key = read_scalar(secret, X25519_BYTES);
    key.word[0] &= ~7ULL; /* clamped, as RFC 7748 says */
    key.word[3] = (key.word[3] & ~(1ULL << 63)) | 1ULL << 62;
    key = words_mod_q(key.word, 4);
    memcpy(out, &key, SCALAR_BYTES);
    secret_sum sum;
    begin_sum(&sum, 1);
    add_secret(&sum, base, key, 253);
    write_sum(out + SCALAR_BYTES, &sum);

    scalar opposite[2] = {Q, {{-19ULL, ~0ULL, ~0ULL, ~0ULL >> 1}}}; /* q - key, and p - x */
    subtract(&opposite[0], key);
    subtract(&opposite[1], read_scalar(out + SCALAR_BYTES, 32));
    u8 is_odd = (u8)mask_of(out[SCALAR_BYTES] & 1);
    for (size_t i = 0; i < sizeof opposite; i++) out[i] ^= is_odd & (out[i] ^ ((const u8 *)opposite)[i]);
}
