/* `public_sum`, which uses AVX-512 IFMA where the processor has it. Each of eight lanes then takes one digit
 * of a factor, and has buckets of its own. The formulas are those of field.h and curve.h. */
#pragma once
#include "public_sum.h"

#ifdef __x86_64__
#include <immintrin.h>

#define IFMA __attribute__((target("avx512f,avx512vl,avx512ifma,bmi2")))

static bool has_ifma(void) {
    return __builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("bmi2");
}

enum { LANES = 8, POINT_WORDS = 20 };
typedef u64 lanes __attribute__((vector_size(64), aligned(64)));

/* The multiplier reads only 52 bits, so these are always reduced. */
typedef struct {
    lanes limb[5];
} field8;

typedef union {
    struct {
        field8 x, y, z, t;
    };
    lanes word[POINT_WORDS];
} point8;

INLINE point lane_of(const point8 *all, int lane) {
    u64 words[POINT_WORDS];
    point p;
    for (int w = 0; w < POINT_WORDS; w++) words[w] = all->word[w][lane];
    memcpy(&p, words, sizeof p);
    return p;
}

INLINE void set_lane(point8 *all, int lane, const point *p) {
    u64 words[POINT_WORDS];
    memcpy(words, p, sizeof *p);
    for (int w = 0; w < POINT_WORDS; w++) all->word[w][lane] = words[w];
}

#define ADD_LOW_HALF(sum, a, b) (lanes) _mm512_madd52lo_epu64((__m512i)(sum), (__m512i)(a), (__m512i)(b))
#define ADD_HIGH_HALF(sum, a, b) (lanes) _mm512_madd52hi_epu64((__m512i)(sum), (__m512i)(a), (__m512i)(b))

IFMA INLINE field8 carry8(field8 a) {
    field8 carried;
    carried.limb[0] = ADD_LOW_HALF(a.limb[0] & LIMB_MASK, a.limb[4] >> 51, (lanes){0} + 19);
    UNROLLED for (int i = 1; i < 5; i++) carried.limb[i] = (a.limb[i] & LIMB_MASK) + (a.limb[i - 1] >> 51);
    return carried;
}

IFMA INLINE field8 add8(field8 a, field8 b) {
    UNROLLED for (int i = 0; i < 5; i++) a.limb[i] += b.limb[i];
    return carry8(a);
}

IFMA INLINE field8 sub8(field8 a, field8 b) {
    UNROLLED for (int i = 0; i < 5; i++) a.limb[i] += FOUR_P.limb[i] - b.limb[i];
    return carry8(a);
}

IFMA INLINE field8 mul8(field8 a, field8 b) {
    lanes low[10] = {{0}}, high[10] = {{0}}; /* a high half starts at bit 52, so it counts twice */
    UNROLLED for (int i = 0; i < 5; i++) {
        UNROLLED for (int j = 0; j < 5; j++) {
            low[i + j] = ADD_LOW_HALF(low[i + j], a.limb[i], b.limb[j]);
            high[i + j + 1] = ADD_HIGH_HALF(high[i + j + 1], a.limb[i], b.limb[j]);
        }
    }
    UNROLLED for (int k = 0; k < 5; k++) {
        lanes beyond = low[k + 5] + 2 * high[k + 5];
        a.limb[k] = low[k] + 2 * high[k] + beyond + (beyond << 1) + (beyond << 4);
    }
    return carry8(a);
}

/* Returns `b` in the lanes where `use_b` is all ones, and `a` in the others. */
IFMA INLINE field8 choose8(lanes use_b, field a, field b) {
    field8 chosen;
    UNROLLED for (int i = 0; i < 5; i++) chosen.limb[i] = (~use_b & a.limb[i]) | (use_b & b.limb[i]);
    return chosen;
}

IFMA INLINE void add_parts8(point8 *p, field8 sum, field8 difference, field8 c, field8 d) {
    field8 a = mul8(sub8(p->y, p->x), difference), b = mul8(add8(p->y, p->x), sum);
    field8 e = sub8(b, a), f = sub8(d, c), g = add8(d, c), h = add8(b, a);
    *p = (point8){{mul8(e, f), mul8(g, h), mul8(f, g), mul8(e, h)}};
}

IFMA static void add_point8(point8 *p, const point8 *q) {
    field8 c = mul8(mul8(p->t, q->t), choose8((lanes){0}, TWO_D, TWO_D));
    add_parts8(p, add8(q->y, q->x), sub8(q->y, q->x), c, mul8(p->z, add8(q->z, q->z)));
}

/* Bucket i of a lane is `bucket[i * LANES + lane]`. Returns where each lane's begins, in words. */
IFMA INLINE lanes place_of(lanes i) {
    lanes at = i * LANES + (lanes){0, 1, 2, 3, 4, 5, 6, 7};
    return (at << 4) + (at << 2);
}

IFMA INLINE point8 gather8(const point *bucket, lanes place) {
    point8 p;
    UNROLLED for (int w = 0; w < POINT_WORDS; w++) {
        p.word[w] = (lanes)_mm512_i64gather_epi64((__m512i)place, (const u64 *)bucket + w, 8);
    }
    return p;
}

/* Returns `digit_of` for eight digits in a row, from bit `at` up. */
IFMA INLINE __m512i digits8(const scalar *s, int at, int width) {
    u8 padded[1 + SCALAR_BYTES + 16] = {0}; /* with a byte of zeros below bit 0 */
    memcpy(padded + 1, s, SCALAR_BYTES);
    u128 all = load(padded + at / 8, 16) >> 7; /* from bit `at - 1`, since 8 divides `at` */
    u64 low = (u64)all, high = (u64)(all >> 4 * width), half = 1 << (width - 1), w = width;
    lanes bits = (lanes){low, low, low, low, high, high, high, high} >> (lanes){0, w, 2 * w, 3 * w, 0, w, 2 * w, 3 * w};
    return (__m512i)((bits >> 1 & (half - 1)) - (bits >> 1 & half) + (bits & 1));
}

/* Adds a term to each lane's bucket for its digit, from bit `at` up. Bucket 0 takes the digits that are 0. */
IFMA INLINE void add_to_buckets(point *bucket, const term *term, int at, int width) {
    __m512i digits = digits8(&term->factor, at, width);
    lanes place = place_of((lanes)_mm512_abs_epi64(digits)), is_negative = (lanes)_mm512_srai_epi64(digits, 63);
    point8 p = gather8(bucket, place);
    addend q = term->point, opposite = negated(&q);
    field8 c = mul8(p.t, choose8(is_negative, q.product, opposite.product));
    add_parts8(&p, choose8(is_negative, q.sum, opposite.sum), choose8(is_negative, q.difference, opposite.difference),
               c, add8(p.z, p.z));
    UNROLLED for (int w = 0; w < POINT_WORDS; w++)
        _mm512_i64scatter_epi64((u64 *)bucket + w, (__m512i)place, (__m512i)p.word[w], 8);
}

IFMA static bool ifma_sum(point *sum, const term *terms, size_t count) {
    plan plan = plan_for(terms, count, LANES);
    int last = 1 << (plan.width - 1);
    point *bucket = malloc((last + 1) * LANES * sizeof *bucket);
    if (!bucket) return false;
    *sum = IDENTITY;
    for (int sweep = plan.sweeps - 1; sweep >= 0; sweep--) {
        int at = sweep * LANES * plan.width;
        for (int i = 0; i < (last + 1) * LANES; i++) bucket[i] = IDENTITY;
        for (size_t k = 0; k < count; k++) {
            int length = bit_length(&terms[k].factor);
            if (length && length >= at) add_to_buckets(bucket, &terms[k], at, plan.width);
        }
        point8 from_here_up = gather8(bucket, place_of((lanes){0} + last)), of_lanes = from_here_up;
        for (int i = last - 1; i > 0; i--) {
            point8 here = gather8(bucket, place_of((lanes){0} + i));
            add_point8(&from_here_up, &here);
            add_point8(&of_lanes, &from_here_up);
        }
        for (int lane = LANES - 1; lane >= 0; lane--) {
            point of_lane = lane_of(&of_lanes, lane);
            double_point(sum, plan.width);
            add_point(sum, &of_lane);
        }
    }
    free(bucket);
    return true;
}

#else
#define IFMA
#define ifma_sum portable_sum
static bool has_ifma(void) { return false; }
#endif

/* Returns false if memory runs out. */
static bool public_sum(point *sum, const term *terms, size_t count, bool portable) {
    return (portable || !has_ifma() ? portable_sum : ifma_sum)(sum, terms, count);
}
