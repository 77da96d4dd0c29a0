/* Runs the proof's C without Python: it proves, verifies and adds rows, and prints a checksum of all results.
 * Every build must print the same. Under valgrind the secrets count as undefined, so that any branch or address
 * that depends on one is an error. With an argument it also runs a control, which valgrind must report. */
#include <stdio.h>

#include "keys.h"
#include "prover.h"
#include "verifier.h"

#ifdef WITH_VALGRIND
#include <valgrind/memcheck.h>
#define SECRET(at, size) VALGRIND_MAKE_MEM_UNDEFINED(at, size)
#define PUBLIC(at, size) VALGRIND_MAKE_MEM_DEFINED(at, size)
#else
#define SECRET(at, size) ((void)0)
#define PUBLIC(at, size) ((void)0)
#endif
#define CHECK(holds) ((holds) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #holds), exit(2)))

enum { PROOFS = 5 };
static const u64 RATING = 100ULL << 56;
static u64 checksum, seed = 1;

static void publish(const u8 *bytes, size_t size) {
    PUBLIC(bytes, size);
    for (size_t i = 0; i < size; i++) checksum = (checksum ^ bytes[i]) * 0x100000001b3;
}

static u8 *random_bytes(size_t size) {
    u8 *bytes = malloc(size);
    for (size_t i = 0; i < size; i++) bytes[i] = (seed = seed * 6364136223846793005 + 1442695040888963407) >> 56;
    return bytes;
}

static u8 *secret_bytes(size_t size) {
    u8 *bytes = random_bytes(size);
    SECRET(bytes, size);
    return bytes;
}

static table *random_tables(int count) {
    table *tables = malloc(count * sizeof *tables);
    for (int i = 0; i < count;) {
        u8 *bytes = random_bytes(POINT_BYTES);
        point p;
        addend q;
        if (decompress(&p, bytes)) {
            double_point(&p, 3);
            write_point(bytes, &p);
            CHECK(read_point(&q, bytes) == LARGE_ORDER);
            tabulate(&tables[i++], &q);
        }
        free(bytes);
    }
    return tables;
}

/* Fills in claim i, and checks that its row is what it commits to. Random challenges stand in for the hashes. */
static void prove(const batch *b, size_t i, u8 *entry, u8 *proof) {
    const shape *s = &b->shape;
    const claim *drawn = &b->claims[i];
    int most_lanes = MOST_LANES >> i % 3; /* 8, 4 or 1 in effect */
    u8 *key_draw = secret_bytes(X25519_BYTES), *draws = random_bytes(draws_bytes(s));
    u8 *roots = malloc(ROOT_BYTES * s->roots);
    u8 *row = malloc(row_bytes(s->probes)), of_row[POINT_BYTES];
    u64 *bid = malloc(BID_BYTES * s->probes);
    for (int k = 0; k < s->probes; k++) bid[k] = RATING - 2 * RATING / s->probes / (i + 1) * (k + 1);
    for (int j = 0; j < s->roots; j++) draws[Z_BYTES * j + Z_BYTES - 1] &= 254; /* so that no answer wraps */
    for (int t = 0; t < TRIALS; t++) draws[Z_BYTES * s->roots + S_BYTES * t + S_BYTES - 1] &= 254;
    SECRET(bid, BID_BYTES * s->probes);
    SECRET(draws, draws_bytes(s));

    u8 keys[SCALAR_BYTES + POINT_BYTES];
    write_key_pair(keys, &s->tables[s->B], key_draw);
    memcpy(entry, keys + SCALAR_BYTES, POINT_BYTES);
    memcpy(entry + POINT_BYTES, &RATING, sizeof RATING);
    publish(entry, ENTRY_BYTES);

    round_bid(roots, s, RATING, (const u8 *)bid);
    witness w = {*s, roots, draws, most_lanes};
    write_commitment(proof + C_AT, &w, RATING);
    publish(proof + C_AT, POINT_BYTES);
    write_t1(proof + T1_AT, &w, drawn->g);
    publish(proof + T1_AT, POINT_BYTES);
    write_t0_and_sums(proof + T0_AT, &w, drawn->g, drawn->picks);
    publish(proof + T0_AT, TAU_AT - T0_AT);
    write_answers(proof + TAU_AT, &w, drawn->e_and_f, keys);
    publish(proof + TAU_AT, proof_bytes(s) - TAU_AT);

    u8 *random = secret_bytes(CELL_BYTES * s->probes + SCALAR_DRAW_BYTES), *mask = malloc(row_bytes(s->probes));
    write_input(row, &w, RATING, 1);
    draw_row(mask, random, s->probes, 106);
    add_row(row, mask, s->probes, false);
    add_row(row, mask, s->probes, true);
    commit_row(of_row, s, row, most_lanes);
    publish(of_row, POINT_BYTES);
    CHECK(!memcmp(of_row, proof + C_AT, POINT_BYTES));

    void *all[] = {key_draw, draws, roots, row, bid, random, mask};
    for (size_t at = 0; at < sizeof all / sizeof *all; at++) free(all[at]);
}

static bool holds(const batch *b) {
    u8 portable[POINT_BYTES], fastest[POINT_BYTES], is_malformed[PROOFS];
    addend q;
    CHECK(write_residue(portable, is_malformed, b, true) && write_residue(fastest, is_malformed, b, false));
    CHECK(!memcmp(portable, fastest, POINT_BYTES));
    publish(portable, POINT_BYTES);
    return read_point(&q, portable) == SMALL_ORDER && !memchr(is_malformed, 1, PROOFS);
}

static void exercise(int probes, int roots_per_probe) {
    table *tables = random_tables(shape_of(NULL, probes, roots_per_probe).count);
    u8 *entry[PROOFS], *proof[PROOFS];
    claim claims[PROOFS] = {{0}};
    batch b = {shape_of(tables, probes, roots_per_probe), claims, PROOFS};
    for (int i = 0; i < PROOFS; i++) {
        entry[i] = random_bytes(ENTRY_BYTES);
        proof[i] = random_bytes(proof_bytes(&b.shape));
        claims[i] = (claim){entry[i], proof[i], .g = random_bytes(G_BYTES), .e_and_f = random_bytes(2 * E_BYTES)};
        claims[i].picks = random_bytes(picks_bytes(&b.shape));
        claims[i].weight = seed;
        prove(&b, i, entry[i], proof[i]);
    }
    CHECK(holds(&b));
    proof[PROOFS - 1][Z_AT] ^= 1;
    CHECK(!holds(&b));
    for (int i = 0; i < PROOFS; i++) {
        const u8 *all[] = {entry[i], proof[i], claims[i].g, claims[i].picks, claims[i].e_and_f};
        for (size_t at = 0; at < sizeof all / sizeof *all; at++) free((u8 *)all[at]);
    }
    free(tables);
}

static void convert_keys(void) {
    for (int i = 0; i < 32; i++) {
        u8 *u = random_bytes(X25519_BYTES), key[POINT_BYTES];
        if (write_public_key(key, u)) publish(key, POINT_BYTES);
        free(u);
    }
}

static void branch_on_a_secret(void) {
    term term = {.point = random_tables(1)->times[0].addend, .factor = drawn_scalar(secret_bytes(SCALAR_DRAW_BYTES))};
    point sum;
    CHECK(public_sum(&sum, &term, 1, true));
}

int main(int count, char **arguments) {
    if (count > 1) branch_on_a_secret();
    convert_keys();
    exercise(1, 1);
    exercise(12, 2);
    exercise(55, 1);
    printf("%016llx\n", (unsigned long long)checksum);
    return 0;
}
