/* Sums of many multiples by Pippenger's buckets. The time depends on the factors, so no bid comes here. */
#pragma once
#include "curve.h"
#include "scalar.h"

enum { WIDEST_DIGIT = 11 };

/* The point's parts are reduced, and the factor is not negative. */
typedef struct {
    addend point;
    scalar factor;
} term;

INLINE int bit_length(const scalar *s) {
    for (int i = 3; i >= 0; i--)
        if (s->word[i]) return 64 * (i + 1) - __builtin_clzll(s->word[i]);
    return 0;
}

/* A sum is made in sweeps over the terms. Each takes `lanes` digits of `width` bits from every factor. */
typedef struct {
    int width, sweeps;
} plan;

/* Returns the plan with the fewest additions. Signed digits need one bit more than the factor has. */
static plan plan_for(const term *terms, size_t count, int lanes) {
    size_t of_length[257] = {0}, least = SIZE_MAX;
    for (size_t k = 0; k < count; k++) of_length[bit_length(&terms[k].factor)]++;
    plan best = {0};
    for (int width = 2; width <= WIDEST_DIGIT; width++) {
        size_t additions = 0;
        int sweeps = 0;
        for (int length = 1; length <= 256; length++) {
            if (!of_length[length]) continue;
            sweeps = length / (lanes * width) + 1;
            additions += of_length[length] * sweeps;
        }
        additions += (size_t)sweeps * 5 / 4 << width; /* to add up the buckets */
        if (additions < least) {
            least = additions;
            best = (plan){width, sweeps};
        }
    }
    return best;
}

/* Returns false if memory runs out. */
static bool portable_sum(point *sum, const term *terms, size_t count) {
    plan plan = plan_for(terms, count, 1);
    int buckets = 1 << (plan.width - 1);
    point *bucket = malloc(buckets * sizeof *bucket); /* bucket i has the points whose digit is i + 1 */
    if (!bucket) return false;
    *sum = IDENTITY;
    for (int sweep = plan.sweeps - 1; sweep >= 0; sweep--) {
        for (int i = 0; i < buckets; i++) bucket[i] = IDENTITY;
        for (size_t k = 0; k < count; k++) {
            int digit = digit_of(&terms[k].factor, sweep * plan.width, plan.width);
            if (digit > 0) add_addend(&bucket[digit - 1], &terms[k].point);
            if (digit < 0) {
                addend opposite = negated(&terms[k].point);
                add_addend(&bucket[-digit - 1], &opposite);
            }
        }
        double_point(sum, plan.width);
        point from_here_up = IDENTITY;
        for (int i = buckets - 1; i >= 0; i--) {
            add_point(&from_here_up, &bucket[i]);
            add_point(sum, &from_here_up);
        }
    }
    free(bucket);
    return true;
}
