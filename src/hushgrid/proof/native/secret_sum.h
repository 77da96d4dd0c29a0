/* Sums of secret multiples of fixed points. No branch and no address depends on a factor. */
#pragma once
#include "table.h"

#ifdef __x86_64__
#include "secret_avx2.h"
#include "secret_ifma.h"
#endif

enum { MOST_LANES = 8 };

/* A sum under way. Place i counts multiples of 16^i, so all terms share the doublings at the end. */
typedef struct {
    int lanes; /* how many places it adds to at once */
    union {
        point place[DIGITS];
#ifdef __x86_64__
        point4 four_places[DIGITS / FOUR];
        point8 eight_places[DIGITS / LANES];
#endif
    };
} secret_sum;

/* Returns 8 with AVX-512 IFMA, 4 with AVX2, or else 1, but no more than `most`. */
static int lanes_up_to(int most) {
#ifdef __x86_64__
    if (most >= LANES && has_ifma()) return LANES;
    if (most >= FOUR && __builtin_cpu_supports("avx2")) return FOUR;
#endif
    return 1;
}

static void begin_sum(secret_sum *sum, int most_lanes) {
    sum->lanes = lanes_up_to(most_lanes);
    for (int i = 0; i < DIGITS; i++) {
#ifdef __x86_64__
        if (sum->lanes == LANES) set_lane(&sum->eight_places[i / LANES], i % LANES, &IDENTITY);
        if (sum->lanes == FOUR && i % FOUR == 0) sum->four_places[i / FOUR] = FOUR_IDENTITIES;
#endif
        if (sum->lanes == 1) sum->place[i] = IDENTITY;
    }
}

/* The factor is in two's complement, from -2^bits to 2^bits - 1. `bits` is public, and at most 255. */
static void add_secret(secret_sum *sum, const table *t, scalar factor, int bits) {
#ifdef __x86_64__
    if (sum->lanes == LANES) return add_in_eight_lanes(sum->eight_places, t, &factor, bits);
    if (sum->lanes == FOUR) return add_in_four_lanes(sum->four_places, t, &factor, bits);
#endif
    for (int i = 0; i <= bits / DIGIT_BITS; i++) {
        addend q = look_up(t, digit_of(&factor, DIGIT_BITS * i, DIGIT_BITS));
        add_addend(&sum->place[i], &q);
    }
}

static point place_in(const secret_sum *sum, int i) {
#ifdef __x86_64__
    if (sum->lanes == LANES) return lane_of(&sum->eight_places[i / LANES], i % LANES);
    if (sum->lanes == FOUR) return lane_of_four(&sum->four_places[i / FOUR], i % FOUR);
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
