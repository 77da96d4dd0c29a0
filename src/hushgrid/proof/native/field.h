/* Numbers modulo p = 2^255 - 19, in five limbs of 51 bits. Nothing here branches on a value, except the
 * functions that return a bool, which are for public values.
 *
 * A *reduced* number has limbs under 2^51 + 2^20. Products are reduced. Sums and differences are not, and
 * may be multiplied as long as their limbs are under 2^54. */
#pragma once
#include "base.h"

typedef struct {
    u64 limb[5];
} field;

#define LIMB_MASK ((1ULL << 51) - 1)
static const field FIELD_ZERO = {{0}}, FIELD_ONE = {{1}};
static const field FOUR_P = {{4 * (LIMB_MASK - 18), 4 * LIMB_MASK, 4 * LIMB_MASK, 4 * LIMB_MASK, 4 * LIMB_MASK}};

INLINE field field_add(field a, field b) {
    UNROLLED for (int i = 0; i < 5; i++) a.limb[i] += b.limb[i];
    return a;
}

/* `b` is the sum of at most three reduced numbers. */
INLINE field field_sub(field a, field b) {
    UNROLLED for (int i = 0; i < 5; i++) a.limb[i] += FOUR_P.limb[i] - b.limb[i];
    return a;
}

INLINE field field_mul(field a, field b) {
    field product;
    u128 column = 0;
    UNROLLED for (int k = 0; k < 5; k++) {
        /* What falls beyond 2^255 comes back 19 times. */
        UNROLLED for (int i = 0; i < 5; i++) {
            column += (u128)a.limb[i] * (i <= k ? b.limb[k - i] : 19 * b.limb[k + 5 - i]);
        }
        product.limb[k] = (u64)column & LIMB_MASK;
        column = (u64)(column >> 51);
    }
    product.limb[0] += 19 * (u64)column;
    product.limb[1] += product.limb[0] >> 51;
    product.limb[0] &= LIMB_MASK;
    return product;
}

/* Returns the same number, reduced. */
INLINE field field_carry(field a) {
    field carried;
    carried.limb[0] = (a.limb[0] & LIMB_MASK) + 19 * (a.limb[4] >> 51);
    UNROLLED for (int i = 1; i < 5; i++) carried.limb[i] = (a.limb[i] & LIMB_MASK) + (a.limb[i - 1] >> 51);
    return carried;
}

/* Returns the one form of the number that is under p, with limbs under 2^51. */
INLINE field field_canonical(field a) {
    a = field_carry(a);
    u64 over = 19; /* ends as 1 if a >= p, which is when a + 19 reaches 2^255 */
    UNROLLED for (int i = 0; i < 5; i++) over = (a.limb[i] + over) >> 51;
    u64 carry = 19 * over;
    UNROLLED for (int i = 0; i < 5; i++) {
        carry += a.limb[i];
        a.limb[i] = carry & LIMB_MASK;
        carry >>= 51;
    }
    return a;
}

INLINE bool field_is_zero(field a) {
    a = field_canonical(a);
    return !(a.limb[0] | a.limb[1] | a.limb[2] | a.limb[3] | a.limb[4]);
}

/* Returns false for p or more, so that each number has one encoding. */
INLINE bool field_read(field *a, const u8 bytes[32]) {
    u64 w[4];
    memcpy(w, bytes, 32);
    *a = (field){{w[0] & LIMB_MASK, (w[0] >> 51 | w[1] << 13) & LIMB_MASK, (w[1] >> 38 | w[2] << 26) & LIMB_MASK,
                  (w[2] >> 25 | w[3] << 39) & LIMB_MASK, w[3] >> 12}};
    u64 over = 19;
    UNROLLED for (int i = 0; i < 5; i++) over = (a->limb[i] + over) >> 51;
    return !over;
}

static void field_write(u8 bytes[32], field a) {
    a = field_canonical(a);
    const u64 *l = a.limb;
    u64 w[4] = {l[0] | l[1] << 51, l[1] >> 13 | l[2] << 38, l[2] >> 26 | l[3] << 25, l[3] >> 39 | l[4] << 12};
    memcpy(bytes, w, 32);
}

/* Squares `a` so many times, and then multiplies by `b`. */
static field square_and_mul(field a, int squarings, field b) {
    while (squarings--) a = field_mul(a, a);
    return field_mul(a, b);
}

/* Returns a^(2^252 - 3), which gives both inverses and square roots. `onesN` is a^(2^N - 1). */
static field field_power(field a) {
    field ones2 = square_and_mul(a, 1, a);
    field ones5 = square_and_mul(square_and_mul(ones2, 2, ones2), 1, a);
    field ones10 = square_and_mul(ones5, 5, ones5);
    field ones25 = square_and_mul(square_and_mul(ones10, 10, ones10), 5, ones5);
    field ones50 = square_and_mul(ones25, 25, ones25);
    field ones125 = square_and_mul(square_and_mul(ones50, 50, ones50), 25, ones25);
    return square_and_mul(square_and_mul(ones125, 125, ones125), 2, a);
}

/* Returns a^(p - 2), where p - 2 = 8 (2^252 - 3) + 3. */
static field field_invert(field a) { return square_and_mul(field_power(a), 3, square_and_mul(a, 1, a)); }
