/* A home's proof and its hidden row, by the product's own arithmetic. A test holds them to the bytes of
 * `hushgrid_testbed.emulated_proof.prove_openly`, `hushgrid.proof.seal` and `SecretEdge.mask`. */
#pragma once
#include <math.h>

#include "ciphers.h"
#include "ifma.h"
#include "prover.h"

enum { SEAL_BITS = 100, SECRET_ROUNDS = 3 };
static const int MASK_BITS[SECRET_ROUNDS] = {106, 104, 102};

/* As `Member.entry`. */
typedef struct {
    u8 key[POINT_BYTES];
    u64 rating, scale, number;
    u8 agents[HASH_BYTES];
} member;

/* What all proofs of one shape share: see `emulated_proof.fixed_parts`. */
typedef struct {
    shape shape;
    const addend *on_falls, *on_roots;
    const u8 *draws, *base;
} fixed_parts;

static void write_multiples(u8 out[POINT_BYTES], const addend *points, const u64 *factors, int count) {
    term terms[count];
    int used = 0;
    for (int i = 0; i < count; i++)
        if (factors[i]) terms[used++] = (term){points[i], scalar_of(factors[i])};
    point sum;
    if (!public_sum(&sum, terms, used, false)) abort();
    write_point(out, &sum);
}

static void write_open_commitment(u8 out[POINT_BYTES], const fixed_parts *fixed, const witness *w, u64 rating) {
    int probes = w->shape.probes;
    u64 factors[probes + 2], first_fall = fall_at(w, 0);
    for (int k = 1; k < probes; k++) factors[k] = fall_at(w, k);
    factors[0] = first_fall > rating ? first_fall - rating : 0;
    factors[probes] = first_fall > rating ? 0 : rating - first_fall;
    factors[probes + 1] = 1;
    write_multiples(out, fixed->on_falls, factors, probes + 2);
}

static void write_open_t1(u8 out[POINT_BYTES], const fixed_parts *fixed, const witness *w) {
    int roots = w->shape.roots;
    u64 factors[roots + 1];
    for (int j = 0; j < roots; j++) factors[j] = root(w, j);
    factors[roots] = 1;
    write_multiples(out, fixed->on_roots, factors, roots + 1);
}

/* Writes the proof, and the input row. The bid has a power for each probe, within the member's rating. */
static void prove_openly(u8 *proof, u8 *row, const fixed_parts *fixed, const u8 context[HASH_BYTES], const member *who,
                         const u8 key[SCALAR_BYTES], const double *bid_kw) {
    const shape *s = &fixed->shape;
    int64_t units[s->probes];
    u8 roots[ROOT_BYTES * s->roots], picks[picks_bytes(s)], state[HASH_BYTES];
    double units_per_kw = 0x1p56 / who->scale;
    for (int k = 0; k < s->probes; k++) units[k] = ceil(bid_kw[k] * units_per_kw);
    round_bid(roots, s, who->rating, (const u8 *)units);
    witness w = {*s, roots, fixed->draws};

    write_open_commitment(proof + C_AT, fixed, &w, who->rating);
    sha256(state, PIECES({"C", 1}, {context, HASH_BYTES}, {who, sizeof *who}, {proof + C_AT, POINT_BYTES}));
    write_open_t1(proof + T1_AT, fixed, &w);
    sha256(state, PIECES({"1", 1}, {state, HASH_BYTES}, {proof + T1_AT, POINT_BYTES}));

    scalar sums[TRIALS];
    stream(picks, state, sizeof picks);
    trial_sums(sums, picks, roots, ROOT_BYTES, s->roots);
    memcpy(proof + T0_AT, fixed->base, POINT_BYTES);
    for (int t = 0; t < TRIALS; t++) memcpy(proof + S_AT + S_BYTES * t, &sums[t], S_BYTES);
    sha256(state, PIECES({"0", 1}, {state, HASH_BYTES}, {proof + T0_AT, TAU_AT - T0_AT}));
    write_answers(proof + TAU_AT, &w, state, key);
    write_input(row, &w, who->rating, who->scale);
}

static void add_drawn(u8 *row, int probes, const u8 key[KEY_BYTES], int bits, bool is_taken_off) {
    u8 random[CELL_BYTES * probes + SCALAR_DRAW_BYTES], drawn[row_bytes(probes)];
    stream(random, key, sizeof random);
    draw_row(drawn, random, probes, bits);
    add_row(row, drawn, probes, is_taken_off);
}

static void add_seal(u8 *row, int probes, const u8 pass[HASH_BYTES], const member *who, piece seal_key) {
    u8 key[KEY_BYTES];
    hmac(key, seal_key.data, seal_key.size, PIECES({"seal", 4}, {pass, HASH_BYTES}, {who, sizeof *who}));
    add_drawn(row, probes, key, SEAL_BITS, false);
}

static void add_mask(u8 *row, int probes, const u8 context[HASH_BYTES], piece seed, u64 edge, int layer, bool is_sender) {
    u8 key[KEY_BYTES], round = layer % SECRET_ROUNDS;
    hmac(key, seed.data, seed.size, PIECES({"edge", 4}, {context, HASH_BYTES}, {&edge, sizeof edge}));
    hmac(key, key, sizeof key, PIECES({&round, 1}));
    add_drawn(row, probes, key, MASK_BITS[round], is_sender);
}
