/* The small multiples of a fixed point, from which a secret digit picks one. */
#pragma once
#include "curve.h"
#include "scalar.h"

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
