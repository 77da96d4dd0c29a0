/* A term of a secret sum, with AVX2. No branch and no address depends on the factor.
 *
 * Its multiplier reads 32 bits, so each limb of field.h is split into one of 26 bits and one of 25. A number's
 * *size* is how many times that much its limbs may hold. Products and a table's entries have size 1, and a hair. */
#pragma once
#include <immintrin.h>

#include "table.h"

#define AVX2 __attribute__((target("avx2")))

enum { FOUR = 4, HALF_LIMBS = 10, LOW_BITS = 26, HIGH_BITS = 25 };
typedef u64 four_lanes __attribute__((vector_size(32), aligned(32)));

typedef struct {
    four_lanes limb[HALF_LIMBS];
} field4;

typedef struct {
    field4 x, y, z, t;
} point4;

INLINE int bits_of_limb(int i) { return i % 2 ? HIGH_BITS : LOW_BITS; }

INLINE u64 limb_of_two_p(int i) { return (2ULL << bits_of_limb(i)) - (i ? 2 : 38); }

/* Returns a lane of a product, reduced. */
INLINE field field_in_lane(const field4 *all, int lane) {
    field a;
    for (int i = 0; i < 5; i++) a.limb[i] = all->limb[2 * i][lane] + (all->limb[2 * i + 1][lane] << LOW_BITS);
    return field_carry(a);
}

INLINE point lane_of_four(const point4 *p, int lane) {
    return (point){field_in_lane(&p->x, lane), field_in_lane(&p->y, lane), field_in_lane(&p->z, lane),
                   field_in_lane(&p->t, lane)};
}

static const point4 FOUR_IDENTITIES = {.y = {{{1, 1, 1, 1}}}, .z = {{{1, 1, 1, 1}}}};

/* The sizes add up. */
AVX2 INLINE void add4(field4 *sum, const field4 *a, const field4 *b) {
    UNROLLED for (int i = 0; i < HALF_LIMBS; i++) sum->limb[i] = a->limb[i] + b->limb[i];
}

/* `b` has size 1, and the difference has 2 more than `a`. */
AVX2 INLINE void sub4(field4 *difference, const field4 *a, const field4 *b) {
    UNROLLED for (int i = 0; i < HALF_LIMBS; i++) difference->limb[i] = a->limb[i] + limb_of_two_p(i) - b->limb[i];
}

AVX2 INLINE four_lanes low_product(four_lanes a, four_lanes b) {
    return (four_lanes)_mm256_mul_epu32((__m256i)a, (__m256i)b);
}

/* `a` has at most size 4, and `b` size 3. So 19 times a limb of `b` fits 32 bits, and a column fits 63. */
AVX2 static void mul4(field4 *product, const field4 *a, const field4 *b) {
    four_lanes column[HALF_LIMBS] = {{0}}, b19[HALF_LIMBS];
    UNROLLED for (int j = 1; j < HALF_LIMBS; j++) b19[j] = low_product(b->limb[j], (four_lanes){0} + 19);
    UNROLLED for (int i = 0; i < HALF_LIMBS; i++) {
        four_lanes once = a->limb[i], twice = once + once; /* two odd limbs meet one bit above their column */
        UNROLLED for (int j = 0; j < HALF_LIMBS; j++) {
            four_lanes *sum = &column[(i + j) % HALF_LIMBS];
            *sum += low_product(i & j & 1 ? twice : once, i + j < HALF_LIMBS ? b->limb[j] : b19[j]);
            __asm__("" : "+x"(*sum)); /* or the compiler makes all the products first, and spills them */
        }
    }
    static const int order[] = {0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0}; /* two chains of carries, side by side */
    UNROLLED for (int step = 0; step < 12; step++) {
        int k = order[step];
        four_lanes carry = column[k] >> bits_of_limb(k);
        column[k] &= (1ULL << bits_of_limb(k)) - 1;
        column[(k + 1) % HALF_LIMBS] += k + 1 < HALF_LIMBS ? carry : carry + (carry << 1) + (carry << 4);
    }
    UNROLLED for (int k = 0; k < HALF_LIMBS; k++) product->limb[k] = column[k];
}

/* As `add_addend`. Its three parts have at most size 2. */
AVX2 INLINE void add_addend4(point4 *p, const field4 *sum, const field4 *difference, const field4 *product) {
    field4 a, b, c, d, e, f, g, h;
    sub4(&a, &p->y, &p->x);
    add4(&b, &p->y, &p->x);
    add4(&d, &p->z, &p->z);
    mul4(&a, &a, difference);
    mul4(&b, &b, sum);
    mul4(&c, &p->t, product);
    sub4(&e, &b, &a);
    sub4(&f, &d, &c); /* the only one of size 4 */
    add4(&g, &d, &c);
    add4(&h, &b, &a);
    mul4(&p->x, &f, &e);
    mul4(&p->y, &g, &h);
    mul4(&p->z, &f, &g);
    mul4(&p->t, &e, &h);
}

/* `add_secret` for four digits at a time. One register holds the same limb of all eight entries, and each lane
 * takes its own by a permutation. */
AVX2 static void add_in_four_lanes(point4 *places, const table *t, const scalar *factor, int bits) {
    u32 limbs[3 * HALF_LIMBS][MULTIPLES];
    for (int i = 0; i < MULTIPLES; i++) {
        UNROLLED for (int w = 0; w < 15; w++) {
            limbs[2 * w][i] = t->times[i].word[w] & ((1 << LOW_BITS) - 1);
            limbs[2 * w + 1][i] = t->times[i].word[w] >> LOW_BITS;
        }
    }
    for (int at = 0; at <= bits; at += FOUR * DIGIT_BITS, places++) {
        four_lanes digits = {0};
        UNROLLED for (int lane = 0; lane < FOUR; lane++)
            digits[lane] = digit_of(factor, at + DIGIT_BITS * lane, DIGIT_BITS);
        four_lanes is_negative = -(digits >> 63), wanted = (digits ^ is_negative) - is_negative - 1;
        four_lanes one_if_zero = wanted >> 63, kept = (one_if_zero - 1) >> 32;
        field4 sum, difference, product;
        UNROLLED for (int i = 0; i < HALF_LIMBS; i++) {
            four_lanes part[3];
            UNROLLED for (int p = 0; p < 3; p++) {
                __m256i of_all = _mm256_loadu_si256((const __m256i *)limbs[p * HALF_LIMBS + i]);
                part[p] = kept & (four_lanes)_mm256_permutevar8x32_epi32(of_all, (__m256i)wanted);
            }
            four_lanes swap = is_negative & (part[0] ^ part[1]);
            sum.limb[i] = part[0] ^ swap;
            difference.limb[i] = part[1] ^ swap;
            product.limb[i] = part[2] ^ (is_negative & (part[2] ^ (limb_of_two_p(i) - part[2])));
        }
        sum.limb[0] |= one_if_zero;
        difference.limb[0] |= one_if_zero;
        add_addend4(places, &sum, &difference, &product);
    }
}
