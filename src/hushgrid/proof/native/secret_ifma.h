/* A term of a secret sum, with AVX-512 IFMA. No branch and no address depends on the factor. */
#pragma once
#include "ifma.h"
#include "table.h"

/* `add_secret` for eight digits at a time. The table is read whole, into one register for each word of its
 * entries, and each lane takes its own entry by a permutation. */
IFMA static void add_in_eight_lanes(point8 *places, const table *t, const scalar *factor, int bits) {
    const __m512i entries = (__m512i)((lanes){0, 1, 2, 3, 4, 5, 6, 7} * ENTRY_WORDS);
    __m512i words[3][5];
    UNROLLED for (int w = 0; w < 15; w++)
        words[w / 5][w % 5] = _mm512_i64gather_epi64(entries, t->times->word + w, 8);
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
