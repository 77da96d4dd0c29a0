/* A row is a signed cell of 16 bytes for each probe, and then a blinding modulo q. No branch and no address
 * here depends on what is in one. */
#pragma once
#include "format.h"

enum { CELL_BYTES = 16 };

INLINE size_t row_bytes(size_t probes) { return CELL_BYTES * probes + SCALAR_BYTES; }

/* Cells wrap at 2^128. */
static void add_row(u8 *total, const u8 *row, size_t probes, bool is_taken_off) {
    for (size_t k = 0; k < probes; k++, total += CELL_BYTES, row += CELL_BYTES) {
        u128 cell = load(row, CELL_BYTES), sum = load(total, CELL_BYTES) + (is_taken_off ? -cell : cell);
        memcpy(total, &sum, CELL_BYTES);
    }
    scalar blinding = read_scalar(row, SCALAR_BYTES);
    if (!is_taken_off) blinding = sub_mod_q(scalar_of(0), blinding);
    blinding = sub_mod_q(read_scalar(total, SCALAR_BYTES), blinding);
    memcpy(total, &blinding, SCALAR_BYTES);
}

/* Adds a multiple of a row to a tally for each cell and the blinding. A cell is counted as unsigned, and 2^128
 * times the weight goes to `minus` if it is negative. */
static void weigh_row(signed_tally *sums, const u8 *row, size_t probes, u64 weight) {
    for (size_t k = 0; k < probes; k++, row += CELL_BYTES) {
        scalar cell = read_scalar(row, CELL_BYTES);
        tally_product(&sums[k].plus, &weight, 1, cell.word, 2);
        sums[k].minus.column[2] += weight & mask_of(cell.word[1] >> 63);
    }
    scalar blinding = read_scalar(row, SCALAR_BYTES);
    tally_product(&sums[probes].plus, &weight, 1, blinding.word, 4);
}

/* Makes a row of uniform signed cells of `bits` bits, from 16 random bytes for each and 64 for the blinding. */
static void draw_row(u8 *row, const u8 *random, size_t probes, int bits) {
    for (size_t k = 0; k < probes; k++, row += CELL_BYTES, random += CELL_BYTES) {
        i128 cell = (i128)load(random, CELL_BYTES) >> (128 - bits);
        memcpy(row, &cell, CELL_BYTES);
    }
    scalar blinding = drawn_scalar(random);
    memcpy(row, &blinding, SCALAR_BYTES);
}

/* Com(row) is the sum of (row[k - 1] - row[k]) F[k], where row[-1] = 0, and the blinding times B. */
static void commit_row(u8 commitment[POINT_BYTES], const shape *s, const u8 *row, int most_lanes) {
    secret_sum sum;
    begin_sum(&sum, most_lanes);
    scalar fall = {{0}};
    for (int k = 0; k < s->probes; k++, row += CELL_BYTES) {
        scalar cell = read_scalar(row, CELL_BYTES);
        cell.word[2] = cell.word[3] = mask_of(cell.word[1] >> 63);
        subtract(&fall, cell);
        add_secret(&sum, &s->tables[s->F + k], fall, 128);
        fall = cell;
    }
    add_secret(&sum, &s->tables[s->B], read_scalar(row, SCALAR_BYTES), 253);
    write_sum(commitment, &sum);
}
