/* The prover's arithmetic, one function for each message. prover.py hashes between them. No branch and no
 * address here depends on the bid, the key or the randomness. */
#pragma once
#include "rows.h"

enum { ROOT_BYTES = 4, BID_BYTES = 8 };
enum { RHO, RHO1, RHO0, BLINDINGS };

/* The prover's secrets. `draws` is random: alpha for each root, beta for each trial, and the blindings. */
typedef struct {
    shape shape;
    const u8 *roots, *draws;
    int most_lanes;
} witness;

INLINE size_t draws_bytes(const shape *s) {
    return Z_BYTES * s->roots + S_BYTES * TRIALS + BLINDINGS * SCALAR_DRAW_BYTES;
}

INLINE u64 root(const witness *w, int j) { return load(w->roots + ROOT_BYTES * j, ROOT_BYTES); }

INLINE scalar alpha(const witness *w, int j) { return read_scalar(w->draws + Z_BYTES * j, Z_BYTES); }

INLINE u64 beta(const witness *w, int t) { return load(w->draws + Z_BYTES * w->shape.roots + S_BYTES * t, S_BYTES); }

static scalar blinding(const witness *w, int which) {
    return drawn_scalar(w->draws + Z_BYTES * w->shape.roots + S_BYTES * TRIALS + SCALAR_DRAW_BYTES * which);
}

static u64 floor_root(u64 n) {
    u64 root = 0;
    for (u64 bit = 1ULL << 31; bit; bit >>= 1) root |= bit & ~mask_if_less(n, (root | bit) * (root | bit));
    return root;
}

/* Each root is the largest that doesn't take the rounded bid under the true one, which is within the rating.
 * A rise gets a root of zero. Taken greedily, nine squares make up any number under 2^64, so with the spare
 * roots all squares add up to twice the rating. */
static void round_bid(u8 *roots, const shape *s, u64 rating, const u8 *bid) {
    u64 fallen = 0;
    for (int j = 0; j < s->roots; j++) {
        int k = j / s->roots_per_probe;
        u64 aim = k < s->probes ? rating - (u64)load(bid + BID_BYTES * k, BID_BYTES) : 2 * rating;
        u64 root = floor_root((aim - fallen) & mask_if_less(fallen, aim));
        fallen += root * root;
        memcpy(roots + ROOT_BYTES * j, &root, ROOT_BYTES);
    }
}

/* Returns how far the rounded bid falls at probe k. */
static u64 fall_at(const witness *w, int k) {
    u64 fall = 0;
    for (int j = k * w->shape.roots_per_probe; j < (k + 1) * w->shape.roots_per_probe; j++)
        fall += root(w, j) * root(w, j);
    return fall;
}

/* Writes the row that `scale` times C commits to. */
static void write_input(u8 *row, const witness *w, u64 rating, u64 scale) {
    u64 level = rating;
    for (int k = 0; k < w->shape.probes; k++, row += CELL_BYTES) {
        level -= fall_at(w, k);
        u128 cell = ((u128)mask_of(level >> 63) << 64 | level) * scale;
        memcpy(row, &cell, CELL_BYTES);
    }
    u64 scaled[5];
    scalar rho = blinding(w, RHO);
    multiply(scaled, &scale, 1, rho.word, 4);
    rho = words_mod_q(scaled, 5);
    memcpy(row, &rho, SCALAR_BYTES);
}

/* C = sum of a^2 F - R F[0] + rho B */
static void write_commitment(u8 out[POINT_BYTES], const witness *w, u64 rating) {
    const shape *s = &w->shape;
    secret_sum sum;
    begin_sum(&sum, w->most_lanes);
    for (int k = 0; k < s->probes; k++) {
        scalar fall = scalar_of(fall_at(w, k));
        if (k == 0) subtract(&fall, scalar_of(rating));
        add_secret(&sum, &s->tables[s->F + k], fall, 64);
    }
    add_secret(&sum, &s->tables[s->B], blinding(w, RHO), 253);
    write_sum(out, &sum);
}

/* With z = alpha + e a, this adds the coefficient of e (or else of 1) in: sum of z^2 F + g (sum of z^2) U. */
static void add_squares(secret_sum *sum, const witness *w, const u8 *g_bytes, bool is_of_e) {
    const shape *s = &w->shape;
    tally of_all = {{0}}, of_probe = {{0}};
    for (int j = 0; j < s->roots; j++) {
        scalar one = alpha(w, j), other = is_of_e ? scalar_of(2 * root(w, j)) : one;
        tally_product(&of_all, one.word, 2, other.word, 2);
        tally_product(&of_probe, one.word, 2, other.word, 2);
        int k = j / s->roots_per_probe;
        if (k < s->probes && (j + 1) % s->roots_per_probe == 0) {
            add_secret(sum, &s->tables[s->F + k], tally_mod_q(&of_probe), is_of_e ? 162 : 253);
            of_probe = (tally){{0}};
        }
    }
    u64 on_u[8];
    scalar g = read_scalar(g_bytes, G_BYTES), all = tally_mod_q(&of_all);
    multiply(on_u, g.word, 4, all.word, 4);
    add_secret(sum, &s->tables[s->U], words_mod_q(on_u, 8), 253);
}

/* T1 = sum of (2 alpha a F + a H) + sum of beta J + g (2 sum of alpha a) U + rho1 B */
static void write_t1(u8 out[POINT_BYTES], const witness *w, const u8 g[G_BYTES]) {
    const shape *s = &w->shape;
    secret_sum sum;
    begin_sum(&sum, w->most_lanes);
    add_squares(&sum, w, g, true);
    for (int j = 0; j < s->roots; j++) add_secret(&sum, &s->tables[s->H + j], scalar_of(root(w, j)), 32);
    for (int t = 0; t < TRIALS; t++) add_secret(&sum, &s->tables[s->J + t], scalar_of(beta(w, t)), 56);
    add_secret(&sum, &s->tables[s->B], blinding(w, RHO1), 253);
    write_sum(out, &sum);
}

/* T0 = sum of (alpha^2 F + alpha H) - sum of <picks, alpha> J + g (sum of alpha^2) U + rho0 B,
 * and then s = beta + <picks, a> for each trial, modulo 2^56. */
static void write_t0_and_sums(u8 out[TAU_AT - T0_AT], const witness *w, const u8 g[G_BYTES], const u8 *picks) {
    const shape *s = &w->shape;
    scalar picked[TRIALS];
    secret_sum sum;
    begin_sum(&sum, w->most_lanes);
    add_squares(&sum, w, g, false);
    for (int j = 0; j < s->roots; j++) add_secret(&sum, &s->tables[s->H + j], alpha(w, j), 128);
    trial_sums(picked, picks, w->draws, Z_BYTES, s->roots);
    for (int t = 0; t < TRIALS; t++) {
        scalar opposite = {{0}};
        subtract(&opposite, picked[t]);
        add_secret(&sum, &s->tables[s->J + t], opposite, 128 + 64 - __builtin_clzll(s->roots));
    }
    add_secret(&sum, &s->tables[s->B], blinding(w, RHO0), 253);
    write_sum(out, &sum);

    trial_sums(picked, picks, w->roots, ROOT_BYTES, s->roots);
    for (int t = 0; t < TRIALS; t++) {
        u64 hidden = beta(w, t) + picked[t].word[0];
        memcpy(out + POINT_BYTES + S_BYTES * t, &hidden, S_BYTES);
    }
}

/* tau = rho0 + e rho1 + e^2 rho + f key modulo q, and then z = alpha + e a for each root, modulo 2^128. */
static void write_answers(u8 *out, const witness *w, const u8 e_and_f[2 * E_BYTES], const u8 key_bytes[SCALAR_BYTES]) {
    scalar e = read_scalar(e_and_f, E_BYTES), f = read_scalar(e_and_f + E_BYTES, E_BYTES), ee;
    scalar rho = blinding(w, RHO), rho1 = blinding(w, RHO1), rho0 = blinding(w, RHO0);
    scalar key = read_scalar(key_bytes, SCALAR_BYTES);
    multiply(ee.word, e.word, 2, e.word, 2);
    tally sum = {{0}};
    tally_add(&sum, rho0.word, 4);
    tally_product(&sum, e.word, 2, rho1.word, 4);
    tally_product(&sum, ee.word, 3, rho.word, 4);
    tally_product(&sum, f.word, 2, key.word, 4);
    scalar tau = tally_mod_q(&sum);
    memcpy(out, &tau, SCALAR_BYTES);
    for (int j = 0; j < w->shape.roots; j++) {
        u128 z = load(w->draws + Z_BYTES * j, Z_BYTES) + load(e_and_f, E_BYTES) * root(w, j);
        memcpy(out + SCALAR_BYTES + Z_BYTES * j, &z, Z_BYTES);
    }
}
