/* Sums of secret multiples of fixed points. No branch and no address depends on a factor. */
#pragma once
#include "ifma.h"

enum { DIGIT_BITS = 4, MULTIPLES = 8, DIGITS = 64, ENTRY_WORDS = 16 };

/* The spare word lets a compiler move an entry in whole vectors. */
typedef union {
    addend addend;
    u64 word[ENTRY_WORDS];
} entry;

/* A point times 1 to 8. */
typedef struct {
    entry times[MULTIPLES];
} table;

static void tabulate(table *t, const addend *q) {
    point multiple[MULTIPLES], p = IDENTITY;
    field before[MULTIPLES], all = FIELD_ONE; /* products of the z's, so that one inversion does for all */
    for (int i = 0; i < MULTIPLES; i++) {
        add_addend(&p, q);
        multiple[i] = p;
        before[i] = all;
        all = field_mul(all, p.z);
    }
    memset(t, 0, sizeof *t);
    field inverse_of_all = field_invert(all);
    for (int i = MULTIPLES - 1; i >= 0; i--) {
        field inverse = field_mul(inverse_of_all, before[i]);
        field x = field_mul(multiple[i].x, inverse), y = field_mul(multiple[i].y, inverse);
        t->times[i].addend = addend_of(x, y, field_mul(x, y));
        inverse_of_all = field_mul(inverse_of_all, multiple[i].z);
    }
}

/* Returns the point times a digit from -8 to 8. It reads the whole table. */
INLINE addend look_up(const table *t, int digit) {
    u64 is_negative = mask_of((u32)digit >> 31), size = ((u64)digit ^ is_negative) - is_negative;
    u64 one_if_zero = mask_if_less(size, 1) & 1;
    entry found = {.word = {[0] = one_if_zero, [5] = one_if_zero}}; /* the identity is (1, 1, 0) */
    for (u64 i = 0; i < MULTIPLES; i++) {
        u64 is_wanted = mask_if_less(size ^ (i + 1), 1);
        for (int w = 0; w < ENTRY_WORDS; w++) found.word[w] |= is_wanted & t->times[i].word[w];
    }
    addend q = found.addend;
    UNROLLED for (int i = 0; i < 5; i++) {
        u64 swap = is_negative & (q.sum.limb[i] ^ q.difference.limb[i]);
        q.sum.limb[i] ^= swap;
        q.difference.limb[i] ^= swap;
        q.product.limb[i] ^= is_negative & (q.product.limb[i] ^ (FOUR_P.limb[i] - q.product.limb[i]));
    }
    return q;
}

#ifdef __x86_64__
/* `add_secret` for eight digits at a time. The table is read whole, into one register for each word of its
 * entries, and each lane takes its own entry by a permutation. */
IFMA static void add_in_lanes(point8 *places, const table *t, const scalar *factor, int bits) {
    const __m512i entries = (__m512i)((lanes){0, 1, 2, 3, 4, 5, 6, 7} * ENTRY_WORDS);
    __m512i words[3][5];
    UNROLLED for (int w = 0; w < 15; w++) words[w / 5][w % 5] = _mm512_i64gather_epi64(entries, t->times->word + w, 8);
    for (int at = 0; at <= bits; at += LANES * DIGIT_BITS, places++) {
        __m512i digits = digits8(factor, at, DIGIT_BITS);
        lanes is_negative = (lanes)_mm512_srai_epi64(digits, 63), wanted = (lanes)_mm512_abs_epi64(digits) - 1;
        lanes is_zero = (lanes)_mm512_srai_epi64((__m512i)wanted, 63);
        field8 sum, difference, product;
        UNROLLED for (int i = 0; i < 5; i++) {
            lanes part[3];
            UNROLLED for (int p = 0; p < 3; p++)
                part[p] = ~is_zero & (lanes)_mm512_permutexvar_epi64((__m512i)wanted, words[p][i]);
            lanes swap = is_negative & (part[0] ^ part[1]), one_if_zero = is_zero & FIELD_ONE.limb[i];
            sum.limb[i] = (part[0] ^ swap) | one_if_zero;
            difference.limb[i] = (part[1] ^ swap) | one_if_zero;
            product.limb[i] = part[2] ^ (is_negative & (part[2] ^ (FOUR_P.limb[i] - part[2])));
        }
        add_parts8(places, sum, difference, mul8(places->t, carry8(product)), add8(places->z, places->z));
    }
}
#endif

/* A sum under way. Place i counts multiples of 16^i, so all terms share the doublings at the end. */
typedef struct {
    bool is_in_lanes;
    union {
        point place[DIGITS];
#ifdef __x86_64__
        point8 eight_places[DIGITS / LANES];
#endif
    };
} secret_sum;

static void begin_sum(secret_sum *sum, bool portable) {
    sum->is_in_lanes = !portable && has_ifma();
#ifdef __x86_64__
    if (sum->is_in_lanes) {
        for (int i = 0; i < DIGITS; i++) set_lane(&sum->eight_places[i / LANES], i % LANES, &IDENTITY);
        return;
    }
#endif
    for (int i = 0; i < DIGITS; i++) sum->place[i] = IDENTITY;
}

/* The factor is in two's complement, from -2^bits to 2^bits - 1. `bits` is public, and at most 255. */
static void add_secret(secret_sum *sum, const table *t, scalar factor, int bits) {
#ifdef __x86_64__
    if (sum->is_in_lanes) return add_in_lanes(sum->eight_places, t, &factor, bits);
#endif
    for (int i = 0; i <= bits / DIGIT_BITS; i++) {
        addend q = look_up(t, digit_of(&factor, DIGIT_BITS * i, DIGIT_BITS));
        add_addend(&sum->place[i], &q);
    }
}

static point place_in(const secret_sum *sum, int i) {
#ifdef __x86_64__
    if (sum->is_in_lanes) return lane_of(&sum->eight_places[i / LANES], i % LANES);
#endif
    return sum->place[i];
}

static void write_sum(u8 bytes[POINT_BYTES], const secret_sum *sum) {
    point p = IDENTITY;
    for (int i = DIGITS - 1; i >= 0; i--) {
        point of_place = place_in(sum, i);
        double_point(&p, DIGIT_BITS);
        add_point(&p, &of_place);
    }
    write_point(bytes, &p);
}
