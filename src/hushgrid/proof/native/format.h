/* What the prover and the verifier share: the generators, the layout of a proof, and the trials.
 * docs/proof.md has the equation, and the names of its parts. */
#pragma once
#include "secret_sum.h"

enum { SPARE_ROOTS = 9, MOST_ROOTS = 16384, TRIALS = 80 };
enum { S_BYTES = 7, Z_BYTES = 16, G_BYTES = 31, E_BYTES = 10 };
enum { C_AT = 0, T1_AT = 64, T0_AT = 128, S_AT = 192, TAU_AT = S_AT + TRIALS * S_BYTES, Z_AT = TAU_AT + SCALAR_BYTES };

/* The generators for one length of ladder. `tables` has F for each probe, H for each root, J for each trial,
 * and then U and B. The other members say where each begins. */
typedef struct {
    const table *tables;
    int probes, roots_per_probe, roots;
    int F, H, J, U, B, count;
} shape;

static shape shape_of(const table *tables, int probes, int roots_per_probe) {
    int roots = probes * roots_per_probe + SPARE_ROOTS, U = probes + roots + TRIALS;
    return (shape){tables, probes, roots_per_probe, roots, 0, probes, probes + roots, U, U + 1, U + 2};
}

INLINE size_t proof_bytes(const shape *s) { return Z_AT + Z_BYTES * s->roots; }

/* Trial t picks root j if bit j % 8 of byte (j / 8) * TRIALS + t is set. */
INLINE size_t picks_bytes(const shape *s) { return (s->roots + 7) / 8 * TRIALS; }

/* A value as four pieces of 32 bits, each with room for the carries of a sum. */
typedef u64 pieces __attribute__((vector_size(32)));
typedef u32 narrow_pieces __attribute__((vector_size(16)));

/* Gives each trial the sum of the values that it picks, of `size` bytes each. Only the picks are public.
 * It adds up all 16 subsets of four values at a time, so that a trial needs one addition for the four. */
INLINE void trial_sums(scalar sums[TRIALS], const u8 *picks, const u8 *values, size_t size, int count) {
    pieces sum[TRIALS] = {{0}}, subsets[2][16] = {{{0}}};
    for (int first = 0; first < count; first += 8, picks += TRIALS) {
        UNROLLED for (int j = 0; j < 8; j++) {
            pieces value = {0}, *subset = subsets[j / 4];
            if (first + j < count) {
                narrow_pieces narrow = {0};
                memcpy(&narrow, values + size * (first + j), size);
                value = __builtin_convertvector(narrow, pieces);
            }
            int bit = 1 << j % 4;
            UNROLLED for (int i = 0; i < bit; i++) subset[bit + i] = subset[i] + value;
        }
        UNROLLED for (int t = 0; t < TRIALS; t++) sum[t] += subsets[0][picks[t] & 15] + subsets[1][picks[t] >> 4];
    }
    for (int t = 0; t < TRIALS; t++) {
        u128 low = sum[t][0] + ((u128)sum[t][1] << 32);
        u128 high = (low >> 64) + sum[t][2] + ((u128)sum[t][3] << 32);
        sums[t] = (scalar){{(u64)low, (u64)high, (u64)(high >> 64)}};
    }
}
