/* Sums of small multiples of fixed points, from tables and with no doubling. For one home's bid that takes
 * less than half as long as the product's `public_sum`, which is made for thousands of terms. */
#pragma once
#include "bytes.h"
#include "ifma.h"
#include "secret_sum.h"

/* One table's entry, to be added or taken off. */
typedef struct {
    const entry *entry;
    bool is_taken_off;
} step;

static const entry NOTHING = {.addend = {{{1}}, {{1}}, {{0}}}};

/* Wider digits need fewer steps, but their tables would fill the caches. */
enum { WIDE_BITS = 6, WIDE_MULTIPLES = 1 << (WIDE_BITS - 1) };

/* A point times 1 to 32. */
typedef struct {
    entry times[WIDE_MULTIPLES];
} place_table;

/* Signed digits need one bit more than the factor has. */
static int places_of(int bits) { return bits / WIDE_BITS + 1; }

/* Returns a table of the point for each place of a factor's digits. One inversion does for all. */
static place_table *tabulate_places(const u8 point_bytes[POINT_BYTES], int bits) {
    int count = places_of(bits) * WIDE_MULTIPLES;
    entry *entries = aligned_alloc(64, count * sizeof *entries);
    if (!entries) abort();
    point multiple[count], unit = IDENTITY;
    field before[count], all = FIELD_ONE;
    addend given;
    read_point(&given, point_bytes);
    add_addend(&unit, &given);
    for (int i = 0; i < count; i++) {
        if (i && i % WIDE_MULTIPLES == 0) {
            unit = multiple[i - 1];
            double_point(&unit, 1);
        }
        multiple[i] = unit;
        if (i % WIDE_MULTIPLES) add_point(&multiple[i], &multiple[i - 1]);
        before[i] = all;
        all = field_mul(all, multiple[i].z);
    }
    field inverse_of_all = field_invert(all);
    for (int i = count - 1; i >= 0; i--) {
        field inverse = field_mul(inverse_of_all, before[i]);
        field x = field_mul(multiple[i].x, inverse), y = field_mul(multiple[i].y, inverse);
        entries[i] = (entry){addend_of(x, y, field_mul(x, y))};
        inverse_of_all = field_mul(inverse_of_all, multiple[i].z);
    }
    return (place_table *)entries;
}

/* Lists the steps that add a multiple of a point, and returns their end. */
static step *list_steps(step *steps, const place_table *places, u64 factor, bool is_taken_off) {
    for (u128 rest = factor; rest; places++) {
        int digit = ((int)(rest % (2 * WIDE_MULTIPLES)) ^ WIDE_MULTIPLES) - WIDE_MULTIPLES;
        rest = (rest - digit) >> WIDE_BITS;
        if (digit) *steps++ = (step){&places->times[abs(digit) - 1], is_taken_off != (digit < 0)};
    }
    return steps;
}

static void add_steps_portably(point *sum, const step *steps, const step *end) {
    for (; steps < end; steps++) {
        addend q = steps->is_taken_off ? negated(&steps->entry->addend) : steps->entry->addend;
        add_addend(sum, &q);
    }
}

#ifdef __x86_64__
IFMA INLINE void transpose(lanes rows[LANES]) {
    const lanes lane = {0, 1, 2, 3, 4, 5, 6, 7};
    UNROLLED for (u64 gap = 1; gap < LANES; gap *= 2) {
        lanes from_below = lane + ((lanes)((lane & gap) != 0) & (LANES - gap));
        UNROLLED for (u64 i = 0; i < LANES; i++) {
            if (i & gap) continue;
            __m512i upper = (__m512i)rows[i], lower = (__m512i)rows[i + gap];
            rows[i] = (lanes)_mm512_permutex2var_epi64(upper, (__m512i)from_below, lower);
            rows[i + gap] = (lanes)_mm512_permutex2var_epi64(upper, (__m512i)(from_below + gap), lower);
        }
    }
}

/* Each lane takes every eighth step. */
IFMA static void add_steps_in_lanes(point *sum, const step *steps, const step *end) {
    enum { AHEAD = 2 * LANES };
    for (const step *first = steps; first < end && first < steps + AHEAD; first++)
        prefetch(first->entry, sizeof(entry));
    point8 p = {.y.limb[0] = (lanes){0} + 1, .z.limb[0] = (lanes){0} + 1};
    for (; steps < end; steps += LANES) {
        lanes words[ENTRY_WORDS];
        __mmask8 is_taken_off = 0;
        UNROLLED for (int lane = 0; lane < LANES; lane++) {
            if (steps + AHEAD + lane < end) prefetch(steps[AHEAD + lane].entry, sizeof(entry));
            step one = steps + lane < end ? steps[lane] : (step){&NOTHING};
            memcpy(&words[lane], one.entry->word, sizeof(lanes));
            memcpy(&words[LANES + lane], one.entry->word + LANES, sizeof(lanes));
            is_taken_off |= one.is_taken_off << lane;
        }
        transpose(words);
        transpose(words + LANES);
        lanes flips = (lanes)_mm512_maskz_set1_epi64(is_taken_off, -1);
        field8 plus, minus, product;
        UNROLLED for (int i = 0; i < 5; i++) {
            lanes swap = flips & (words[i] ^ words[5 + i]);
            plus.limb[i] = words[i] ^ swap;
            minus.limb[i] = words[5 + i] ^ swap;
            product.limb[i] = (~flips & words[10 + i]) | (flips & (FOUR_P.limb[i] - words[10 + i]));
        }
        add_parts8(&p, plus, minus, mul8(p.t, carry8(product)), add8(p.z, p.z));
    }
    for (u64 gap = LANES / 2; gap; gap /= 2) {
        point8 other;
        lanes across = (lanes){0, 1, 2, 3, 4, 5, 6, 7} ^ gap;
        for (int w = 0; w < POINT_WORDS; w++)
            other.word[w] = (lanes)_mm512_permutexvar_epi64((__m512i)across, (__m512i)p.word[w]);
        add_point8(&p, &other);
    }
    u64 words[POINT_WORDS];
    point of_all;
    for (int w = 0; w < POINT_WORDS; w++) words[w] = p.word[w][0];
    memcpy(&of_all, words, sizeof of_all);
    add_point(sum, &of_all);
}
#else
#define add_steps_in_lanes add_steps_portably
#endif

static void add_steps(point *sum, const step *steps, const step *end, bool portable) {
    (portable || !has_ifma() ? add_steps_portably : add_steps_in_lanes)(sum, steps, end);
}
