/* The verifier. A proof is true if, but for small order,
 *
 *   T0 + e T1 + e^2 C + f P  =  sum of z^2 F - e^2 R F[0] + sum of z H + sum of (e s - <picks, z>) J
 *                               + g (sum of z^2 - 2 R e^2) U + tau B
 *
 * Many such equations are added up under secret weights, so each generator is multiplied only once. */
#pragma once
#include "format.h"
#include "ifma.h"

enum { OWN_POINTS = 4, WEIGHT_BYTES = 8, ENTRY_BYTES = 120 };

/* A member's entry begins with its key, and then its rating. The proof is NULL if it had the wrong size.
 * transcript.py has worked out the challenges. */
typedef struct {
    const u8 *entry, *proof, *g, *picks, *e_and_f;
    u64 weight;
} claim;

typedef struct {
    shape shape;
    const claim *claims;
    size_t count;
} batch;

/* Adds one weighted equation: its left side as four terms, and its right side to the generators' factors.
 * Returns false, and adds nothing, if a point is off the curve or of small order, or a number is out of range. */
INLINE bool add_equation(term own[OWN_POINTS], signed_tally *on, const shape *s, const claim *claim) {
    const u8 *proof = claim->proof;
    if (!proof) return false;
    const u8 *points[OWN_POINTS] = {proof + T0_AT, proof + T1_AT, proof + C_AT, claim->entry};
    for (int i = 0; i < OWN_POINTS; i++)
        if (read_point(&own[i].point, points[i]) != LARGE_ORDER) return false;
    scalar tau = read_scalar(proof + TAU_AT, SCALAR_BYTES);
    if (!is_under_q(tau)) return false;

    u64 w = claim->weight, rating = load(claim->entry + POINT_BYTES, 8), whole = 2 * rating;
    scalar e = read_scalar(claim->e_and_f, E_BYTES), f = read_scalar(claim->e_and_f + E_BYTES, E_BYTES);
    scalar we = {{0}}, wf = {{0}}, ee, wee;
    multiply(ee.word, e.word, 2, e.word, 2);
    multiply(we.word, &w, 1, e.word, 2);
    multiply(wee.word, &w, 1, ee.word, 3);
    multiply(wf.word, &w, 1, f.word, 2);
    own[0].factor = scalar_of(w);
    own[1].factor = we;
    own[2].factor = wee;
    own[3].factor = wf;

    tally squares = {{0}};
    for (int j = 0; j < s->roots; j++) {
        scalar z = read_scalar(proof + Z_AT + Z_BYTES * j, Z_BYTES), zz;
        multiply(zz.word, z.word, 2, z.word, 2);
        tally_add(&squares, zz.word, 4);
        tally_product(&on[s->H + j].plus, &w, 1, z.word, 2);
        int k = s->roots_per_probe == 1 ? j : j / 2;
        if (k < s->probes) tally_product(&on[s->F + k].plus, &w, 1, zz.word, 4);
    }
    tally_product(&on[s->F].minus, &rating, 1, wee.word, 4);

    scalar picked[TRIALS];
    trial_sums(picked, claim->picks, proof + Z_AT, Z_BYTES, s->roots);
    for (int t = 0; t < TRIALS; t++) {
        u64 said = (u64)load(proof + S_AT + S_BYTES * t, 8) & ((1ULL << 8 * S_BYTES) - 1);
        tally_product(&on[s->J + t].plus, &said, 1, we.word, 3);
        tally_product(&on[s->J + t].minus, &w, 1, picked[t].word, 3);
    }

    u64 wg[5], all_squares[5], allowed[4];
    scalar g = read_scalar(claim->g, G_BYTES);
    multiply(wg, &w, 1, g.word, 4);
    tally_words(all_squares, &squares, 5);
    multiply(allowed, &whole, 1, ee.word, 3);
    tally_product(&on[s->U].plus, wg, 5, all_squares, 5);
    tally_product(&on[s->U].minus, wg, 5, allowed, 4);
    tally_product(&on[s->B].plus, &w, 1, tau.word, 4);
    return true;
}

/* Adds all the equations but the malformed, which it flags. Returns how many terms it has written. */
INLINE size_t add_equations(term *terms, signed_tally *on, u8 *is_malformed, const batch *b) {
    size_t written = 0;
    for (size_t i = 0; i < b->count; i++) {
        is_malformed[i] = !add_equation(terms + written, on, &b->shape, &b->claims[i]);
        if (!is_malformed[i]) written += OWN_POINTS;
    }
    return written;
}

/* The same code twice. The compiler may give the second wider vectors. */
static size_t add_portably(term *terms, signed_tally *on, u8 *is_malformed, const batch *b) {
    return add_equations(terms, on, is_malformed, b);
}

IFMA static size_t add_with_ifma(term *terms, signed_tally *on, u8 *is_malformed, const batch *b) {
    return add_equations(terms, on, is_malformed, b);
}

/* Writes the weighted sum of the equations' left sides less their right sides, which has small order if all
 * are true. Malformed proofs are flagged, and left out of it. Returns false if memory runs out. */
static bool write_residue(u8 out[POINT_BYTES], u8 *is_malformed, const batch *b, bool portable) {
    const shape *s = &b->shape;
    term *terms = malloc((s->count + OWN_POINTS * b->count) * sizeof *terms);
    signed_tally *on = calloc(s->count, sizeof *on);
    bool is_done = terms && on;
    if (is_done) {
        size_t count = (portable || !has_ifma() ? add_portably : add_with_ifma)(terms, on, is_malformed, b);
        for (int i = 0; i < s->count; i++)
            terms[count++] = (term){s->tables[i].times[0].addend, sub_mod_q(scalar_of(0), signed_tally_mod_q(&on[i]))};
        point residue;
        is_done = public_sum(&residue, terms, count, portable);
        if (is_done) write_point(out, &residue);
    }
    free(terms);
    free(on);
    return is_done;
}
