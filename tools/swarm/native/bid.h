/* A home's proof and its hidden row, by the product's own arithmetic. A test holds them to the bytes of
 * `hushgrid_testbed.emulated_proof.prove_openly`, `salt_of`, `hushgrid.proof.seal` and `SecretEdge.mask`. */
#pragma once
#include <math.h>

#include "ciphers.h"
#include "hash_lanes.h"
#include "multiples.h"
#include "prover.h"

enum { SEAL_BITS = 100, SECRET_ROUNDS = 3, SALT_BYTES = 32, SIGNATURE_BYTES = 64, SEALS = 2 };
static const int MASK_BITS[SECRET_ROUNDS] = {106, 104, 102};

/* As `Member.entry`. */
typedef struct {
    u8 key[POINT_BYTES];
    u64 rating, scale, number;
    u8 agents[HASH_BYTES];
} member;

typedef struct __attribute__((packed)) {
    u64 number;
    u8 layer, seed[KEY_BYTES];
} edge;

/* What all proofs of one shape share: see `emulated_proof.fixed_parts`. */
typedef struct {
    shape shape;
    const u8 *on_falls, *on_roots, *draws, *base;
} fixed_parts;

typedef struct {
    const double *prices;
    double floor, cap;
} ladder;

typedef struct {
    double p_max_kw, p_min_kw, price_lo, price_hi;
} bid_row;

/* As `Bids.net_kw`, within a rating. */
static void write_curve(double *bid_kw, int probes, const ladder *l, const bid_row *rows, const bid_row *end,
                        double rating_kw) {
    double level_kw = 0;
    memset(bid_kw, 0, probes * sizeof *bid_kw);
    for (const bid_row *row = rows; row < end; row++) {
        double low = row->price_lo, high = row->price_hi, range_kw = row->p_max_kw - row->p_min_kw;
        level_kw += row->p_max_kw;
        for (int k = probes - 1; k >= 0 && range_kw; k--) {
            double given = l->prices[k], price = given < l->floor ? l->floor : given > l->cap ? l->cap : given;
            if (price > high || (given > l->cap && low == l->cap && high == low)) bid_kw[k] += range_kw;
            else if (price > low) bid_kw[k] += range_kw * ((price / 2 - low / 2) / (high / 2 - low / 2));
            else break;
        }
    }
    for (int k = 0; k < probes; k++) {
        double kw = level_kw - bid_kw[k];
        bid_kw[k] = kw < -rating_kw ? -rating_kw : kw > rating_kw ? rating_kw : kw;
    }
}

/* As `round_bid`, but its time may depend on the bid. */
static void round_openly(u8 *roots, const shape *s, const member *who, const double *bid_kw) {
    double units_per_kw = 0x1p56 / who->scale;
    u64 fallen = 0;
    for (int j = 0; j < s->roots; j++) {
        int k = j / s->roots_per_probe;
        u64 aim = k < s->probes ? who->rating - (int64_t)ceil(bid_kw[k] * units_per_kw) : 2 * who->rating;
        u64 fall = aim > fallen ? aim - fallen : 0, root = fall ? sqrt(fall) : 0;
        while ((u128)root * root > fall) root--;
        while ((u128)(root + 1) * (root + 1) <= fall) root++;
        fallen += root * root;
        memcpy(roots + ROOT_BYTES * j, &root, ROOT_BYTES);
    }
}

/* The tables of each F and each H. They are made at their first use, and serve every ladder. */
static place_table *of_falls[MOST_ROOTS], *of_roots[MOST_ROOTS];

static const place_table *places_in(place_table **tables, const u8 *points, int index, int bits) {
    if (!tables[index]) tables[index] = tabulate_places(points + POINT_BYTES * index, bits);
    return tables[index];
}

/* Every blinding is one, so each sum starts from B. */
static point sum_from_base(const fixed_parts *fixed, const step *steps, const step *end) {
    addend base;
    point sum = IDENTITY;
    read_point(&base, fixed->base);
    add_addend(&sum, &base);
    add_steps(&sum, steps, end, is_portable);
    return sum;
}

static point open_commitment(const fixed_parts *fixed, const witness *w, u64 rating) {
    step steps[places_of(64) * w->shape.probes], *end = steps;
    for (int k = 0; k < w->shape.probes; k++) {
        u64 fall = fall_at(w, k), less = k ? 0 : rating, size = fall < less ? less - fall : fall - less;
        if (size) end = list_steps(end, places_in(of_falls, fixed->on_falls, k, 64), size, fall < less);
    }
    return sum_from_base(fixed, steps, end);
}

static point open_t1(const fixed_parts *fixed, const witness *w) {
    step steps[places_of(32) * w->shape.roots], *end = steps;
    for (int j = 0; j < w->shape.roots; j++)
        if (root(w, j)) end = list_steps(end, places_in(of_roots, fixed->on_roots, j, 32), root(w, j), false);
    return sum_from_base(fixed, steps, end);
}

static void write_scaled(u8 out[POINT_BYTES], const point *p, field by) {
    field_write(out, field_mul(p->x, by));
    field_write(out + POINT_BYTES / 2, field_mul(p->y, by));
}

/* As `write_point` twice, with one inversion. */
static void write_both(u8 p_out[POINT_BYTES], point p, u8 q_out[POINT_BYTES], point q) {
    field inverse = field_invert(field_mul(p.z, q.z));
    write_scaled(p_out, &p, field_mul(inverse, q.z));
    write_scaled(q_out, &q, field_mul(inverse, p.z));
}

/* Writes the proof, and the input row. The bid has a power for each probe, within the member's rating. */
static void prove_openly(u8 *proof, u8 *row, const fixed_parts *fixed, const u8 context[HASH_BYTES], const member *who,
                         const u8 key[SCALAR_BYTES], const double *bid_kw) {
    const shape *s = &fixed->shape;
    u8 roots[ROOT_BYTES * s->roots], picks[picks_bytes(s)], state[HASH_BYTES];
    round_openly(roots, s, who, bid_kw);
    witness w = {*s, roots, fixed->draws};

    write_both(proof + C_AT, open_commitment(fixed, &w, who->rating), proof + T1_AT, open_t1(fixed, &w));
    sha256(state, PIECES({"C", 1}, {context, HASH_BYTES}, {who, sizeof *who}, {proof + C_AT, POINT_BYTES}));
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

/* A seal or a mask: a row that follows from a key. */
typedef struct {
    u8 key[KEY_BYTES];
    int bits;
    bool is_taken_off;
} drawn_row;

/* As `draw_row` and `add_row` for each. A cell is summed in two halves that have room for all the carries. */
static void add_drawn(u8 *row, int probes, const drawn_row *rows, int count) {
    enum { HALF_BITS = 53, DRAW_WORDS = SCALAR_DRAW_BYTES / 8 };
    u64 random[2 * probes + DRAW_WORDS];
    int64_t low[probes], high[probes];
    tally blinding[2] = {0};
    memset(low, 0, sizeof low);
    memset(high, 0, sizeof high);
    for (const drawn_row *each = rows; each < rows + count; each++) {
        int spare = 128 - each->bits;
        int64_t flip = -each->is_taken_off;
        stream((u8 *)random, each->key, sizeof random);
        for (int k = 0; k < probes; k++) {
            int64_t below = (random[2 * k] >> spare | random[2 * k + 1] << (64 - spare)) & ((1ULL << HALF_BITS) - 1);
            int64_t above = (int64_t)random[2 * k + 1] >> (spare + HALF_BITS - 64);
            low[k] += (below ^ flip) - flip;
            high[k] += (above ^ flip) - flip;
        }
        tally_add(&blinding[each->is_taken_off], random + 2 * probes, DRAW_WORDS);
    }
    u8 sum[row_bytes(probes)];
    for (int k = 0; k < probes; k++)
        memcpy(sum + CELL_BYTES * k, &(u128){((u128)high[k] << HALF_BITS) + low[k]}, CELL_BYTES);
    scalar net = signed_tally_mod_q(&(signed_tally){blinding[0], blinding[1]});
    memcpy(sum + CELL_BYTES * probes, &net, SCALAR_BYTES);
    add_row(row, sum, probes, false);
}

/* It is that of a home with no traits. */
static void write_salt(u8 salt[SALT_BYTES], const u8 *input, int probes, const u8 pass[HASH_BYTES],
                       const u8 own_secret[KEY_BYTES], const u8 seal_key[KEY_BYTES]) {
    u8 digest[HASH_BYTES], key[KEY_BYTES];
    hmac(digest, own_secret, KEY_BYTES, PIECES({"salt", 4}, {pass, HASH_BYTES}, {input, CELL_BYTES * probes}));
    hmac(key, seal_key, KEY_BYTES, PIECES({"salt", 4}, {pass, HASH_BYTES}));
    seal_block(salt, key, load(digest, 15) << 8);
}

/* As `members.seal_of`: one seal under the key and the cell's name, and one under those and the salt. */
static void list_seals(drawn_row seals[SEALS], const u8 pass[HASH_BYTES], const member *who,
                       const u8 seal_key[KEY_BYTES], piece name, const u8 salt[SALT_BYTES]) {
    u8 joined[KEY_BYTES + name.size + SALT_BYTES];
    memcpy(mempcpy(mempcpy(joined, seal_key, KEY_BYTES), name.data, name.size), salt, SALT_BYTES);
    for (int is_salted = 0; is_salted < SEALS; is_salted++) {
        seals[is_salted] = (drawn_row){.bits = SEAL_BITS};
        hmac(seals[is_salted].key, joined, sizeof joined - SALT_BYTES * !is_salted,
             PIECES({"seal", 4}, {pass, HASH_BYTES}, {who, sizeof *who}));
    }
}

static void write_edge_key(u8 key[KEY_BYTES], const edge *e, const u8 context[HASH_BYTES]) {
    hmac(key, e->seed, sizeof e->seed, PIECES({"edge", 4}, {context, HASH_BYTES}, {e, sizeof e->number}));
}

/* As `write_edge_key`, and then the key of its round, for up to sixteen edges. The signs are left to the caller. */
static void list_masks(drawn_row *masks, const edge *const *edges, int count, const u8 context[HASH_BYTES]) {
    u8 keys[HASH_LANES][KEY_BYTES], about[HASH_LANES][HASH_BLOCK_BYTES], rounds[HASH_LANES][HASH_BLOCK_BYTES];
    for (int i = 0; i < count; i++) {
        memcpy(keys[i], edges[i]->seed, KEY_BYTES);
        memcpy(mempcpy(mempcpy(about[i], "edge", 4), context, HASH_BYTES), edges[i], sizeof edges[i]->number);
        rounds[i][0] = edges[i]->layer % SECRET_ROUNDS;
    }
    hmac_in_lanes(keys, about, 4 + HASH_BYTES + sizeof(u64), count);
    hmac_in_lanes(keys, rounds, 1, count);
    for (int i = 0; i < count; i++) {
        masks[i] = (drawn_row){.bits = MASK_BITS[rounds[i][0]]};
        memcpy(masks[i].key, keys[i], KEY_BYTES);
    }
}

/* An Ed25519 signature whose nonce is 1. It takes no point arithmetic, and any verifier. */
static void sign_openly(u8 signature[SIGNATURE_BYTES], const u8 key[SCALAR_BYTES], const u8 public_key[KEY_BYTES],
                        const piece *message) {
    u8 hashed[SCALAR_DRAW_BYTES];
    memset(signature, 0x66, KEY_BYTES); /* the base point */
    signature[0] = 0x58;
    SHA512_CTX hash;
    SHA512_Init(&hash);
    SHA512_Update(&hash, signature, KEY_BYTES);
    SHA512_Update(&hash, public_key, KEY_BYTES);
    for (; message->data; message++) SHA512_Update(&hash, message->data, message->size);
    SHA512_Final(hashed, &hash);
    tally sum = {{1}};
    tally_product(&sum, drawn_scalar(hashed).word, 4, read_scalar(key, SCALAR_BYTES).word, 4);
    scalar answer = public_mod_q(&sum);
    memcpy(signature + KEY_BYTES, &answer, SCALAR_BYTES);
}
