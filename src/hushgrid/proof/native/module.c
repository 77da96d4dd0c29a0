/* The Python module. _native.pyi says what each function does. This file only checks sizes, and releases the
 * GIL round the slow ones. Every argument is an immutable `bytes`, so that is safe. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "keys.h"
#include "prover.h"
#include "verifier.h"

#define WITHOUT_GIL(statement)                        \
    do {                                              \
        PyThreadState *waiting = PyEval_SaveThread(); \
        statement;                                    \
        PyEval_RestoreThread(waiting);                \
    } while (0)

static const u8 *in(PyObject *bytes) { return (const u8 *)PyBytes_AS_STRING(bytes); }
static u8 *into(PyObject *bytes) { return (u8 *)PyBytes_AS_STRING(bytes); }
static size_t size_of(PyObject *bytes) { return PyBytes_GET_SIZE(bytes); }
static PyObject *new_bytes(size_t size) { return PyBytes_FromStringAndSize(NULL, size); }

static bool require(bool holds, const char *what) {
    if (!holds) PyErr_SetString(PyExc_ValueError, what);
    return holds;
}

static bool has_size(PyObject *bytes, size_t size) {
    return require(PyBytes_Check(bytes) && size_of(bytes) == size, "an argument is not bytes of the right size");
}

static bool are_tables(PyObject *bytes, size_t count) {
    return has_size(bytes, count * sizeof(table)) &&
           require((uintptr_t)in(bytes) % _Alignof(table) == 0, "the tables are not aligned");
}

static int to_shape(PyObject *given, void *out) {
    PyObject *tables;
    int probes, each;
    if (!require(PyTuple_Check(given), "a shape is a tuple")) return 0;
    if (!PyArg_ParseTuple(given, "Sii", &tables, &probes, &each)) return 0;
    bool fits = (each == 1 || each == 2) && probes > 0 && probes <= (MOST_ROOTS - SPARE_ROOTS) / each;
    if (!require(fits, "a proof has from 10 to 16,384 roots")) return 0;
    shape *s = out;
    *s = shape_of((const table *)in(tables), probes, each);
    return are_tables(tables, s->count);
}

static int to_witness(PyObject *given, void *out) {
    witness *w = out;
    PyObject *roots, *draws;
    if (!require(PyTuple_Check(given), "a witness is a tuple")) return 0;
    w->most_lanes = MOST_LANES;
    if (!PyArg_ParseTuple(given, "O&SS|i", to_shape, &w->shape, &roots, &draws, &w->most_lanes)) return 0;
    w->roots = in(roots);
    w->draws = in(draws);
    return has_size(roots, ROOT_BYTES * w->shape.roots) && has_size(draws, draws_bytes(&w->shape));
}

static PyObject *bytes_of_point(const point *p) {
    PyObject *out = new_bytes(POINT_BYTES);
    if (out) write_point(into(out), p);
    return out;
}

/* Points */

static PyObject *py_point_kind(PyObject *self, PyObject *args) {
    PyObject *bytes;
    addend q;
    if (!PyArg_ParseTuple(args, "S", &bytes)) return NULL;
    return PyLong_FromLong(size_of(bytes) == POINT_BYTES ? read_point(&q, in(bytes)) : NOT_A_POINT);
}

static PyObject *py_decompress(PyObject *self, PyObject *args) {
    PyObject *bytes;
    int doublings;
    point p;
    if (!PyArg_ParseTuple(args, "Si", &bytes, &doublings) || !has_size(bytes, 32)) return NULL;
    if (!decompress(&p, in(bytes))) Py_RETURN_NONE;
    double_point(&p, doublings > 0 ? doublings : 0);
    return bytes_of_point(&p);
}

static PyObject *py_tabulate(PyObject *self, PyObject *args) {
    PyObject *bytes;
    addend q;
    table t;
    if (!PyArg_ParseTuple(args, "S", &bytes) || !has_size(bytes, POINT_BYTES)) return NULL;
    if (!require(read_point(&q, in(bytes)) != NOT_A_POINT, "not a point")) return NULL;
    tabulate(&t, &q);
    return PyBytes_FromStringAndSize((const char *)&t, sizeof t);
}

static bool add_all(point *sum, PyObject *points, bool is_taken_off) {
    for (size_t at = 0; at < size_of(points); at += POINT_BYTES) {
        addend q;
        if (size_of(points) - at < POINT_BYTES || read_point(&q, in(points) + at) == NOT_A_POINT) return false;
        if (is_taken_off) q = negated(&q);
        add_addend(sum, &q);
    }
    return true;
}

static PyObject *py_add_points(PyObject *self, PyObject *args) {
    PyObject *added, *taken_off;
    point sum = IDENTITY;
    bool are_points;
    if (!PyArg_ParseTuple(args, "SS", &added, &taken_off)) return NULL;
    WITHOUT_GIL(are_points = add_all(&sum, added, false) && add_all(&sum, taken_off, true));
    return require(are_points, "not a point") ? bytes_of_point(&sum) : NULL;
}

static bool read_terms(term *terms, size_t count, const u8 *points, const u8 *factors) {
    for (size_t k = 0; k < count; k++) {
        terms[k].factor = read_scalar(factors + SCALAR_BYTES * k, SCALAR_BYTES);
        if (read_point(&terms[k].point, points + POINT_BYTES * k) == NOT_A_POINT) return false;
    }
    return true;
}

static PyObject *py_public_sum(PyObject *self, PyObject *args) {
    PyObject *points, *factors;
    int portable;
    if (!PyArg_ParseTuple(args, "SSp", &points, &factors, &portable)) return NULL;
    size_t count = size_of(points) / POINT_BYTES;
    if (!has_size(points, count * POINT_BYTES) || !has_size(factors, count * SCALAR_BYTES)) return NULL;
    term *terms = malloc((count + 1) * sizeof *terms);
    if (!terms) return PyErr_NoMemory();
    point sum;
    bool are_points, is_done;
    WITHOUT_GIL(are_points = read_terms(terms, count, in(points), in(factors));
                is_done = are_points && public_sum(&sum, terms, count, portable));
    free(terms);
    if (!require(are_points, "not a point")) return NULL;
    return is_done ? bytes_of_point(&sum) : PyErr_NoMemory();
}

static void write_secret_sum(u8 *out, const table *tables, const u8 *factors, size_t count, int most_lanes) {
    secret_sum sum;
    begin_sum(&sum, most_lanes);
    for (size_t k = 0; k < count; k++)
        add_secret(&sum, &tables[k], read_scalar(factors + SCALAR_BYTES * k, SCALAR_BYTES), 255);
    write_sum(out, &sum);
}

static PyObject *py_secret_sum(PyObject *self, PyObject *args) {
    PyObject *tables, *factors;
    int most_lanes = MOST_LANES;
    if (!PyArg_ParseTuple(args, "SS|i", &tables, &factors, &most_lanes)) return NULL;
    size_t count = size_of(factors) / SCALAR_BYTES;
    if (!has_size(factors, count * SCALAR_BYTES) || !are_tables(tables, count)) return NULL;
    PyObject *out = new_bytes(POINT_BYTES);
    if (out) WITHOUT_GIL(write_secret_sum(into(out), (const table *)in(tables), in(factors), count, most_lanes));
    return out;
}

/* Keys */

static PyObject *py_key_of(PyObject *self, PyObject *args) {
    PyObject *u;
    u8 key[POINT_BYTES];
    if (!PyArg_ParseTuple(args, "S", &u)) return NULL;
    if (size_of(u) != X25519_BYTES || !write_public_key(key, in(u))) Py_RETURN_NONE;
    return PyBytes_FromStringAndSize((const char *)key, POINT_BYTES);
}

static PyObject *py_key_pair(PyObject *self, PyObject *args) {
    PyObject *base, *secret;
    if (!PyArg_ParseTuple(args, "SS", &base, &secret)) return NULL;
    if (!are_tables(base, 1) || !has_size(secret, X25519_BYTES)) return NULL;
    PyObject *out = new_bytes(SCALAR_BYTES + POINT_BYTES);
    if (out) write_key_pair(into(out), (const table *)in(base), in(secret));
    return out;
}

/* Rows */

static bool are_rows(PyObject *rows, size_t probes) {
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(rows); i++)
        if (!has_size(PyTuple_GET_ITEM(rows, i), row_bytes(probes))) return false;
    return true;
}

static PyObject *py_add_rows(PyObject *self, PyObject *args) {
    PyObject *rows;
    unsigned short probes;
    Py_ssize_t added;
    if (!PyArg_ParseTuple(args, "HO!n", &probes, &PyTuple_Type, &rows, &added)) return NULL;
    if (!are_rows(rows, probes)) return NULL;
    PyObject *total = new_bytes(row_bytes(probes));
    if (!total) return NULL;
    memset(into(total), 0, row_bytes(probes));
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(rows); i++)
        add_row(into(total), in(PyTuple_GET_ITEM(rows, i)), probes, i >= added);
    return total;
}

static PyObject *py_weigh_rows(PyObject *self, PyObject *args) {
    PyObject *rows, *weights;
    unsigned short probes;
    if (!PyArg_ParseTuple(args, "HO!S", &probes, &PyTuple_Type, &rows, &weights)) return NULL;
    if (!are_rows(rows, probes) || !has_size(weights, WEIGHT_BYTES * PyTuple_GET_SIZE(rows))) return NULL;
    signed_tally *sums = calloc(probes + 1, sizeof *sums);
    if (!sums) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(rows); i++)
        weigh_row(sums, in(PyTuple_GET_ITEM(rows, i)), probes, load(in(weights) + WEIGHT_BYTES * i, WEIGHT_BYTES));
    PyObject *out = new_bytes(SCALAR_BYTES * (probes + 1));
    for (int k = 0; out && k <= probes; k++) {
        scalar sum = signed_tally_mod_q(sums + k);
        memcpy(into(out) + SCALAR_BYTES * k, &sum, SCALAR_BYTES);
    }
    free(sums);
    return out;
}

static PyObject *py_draw_row(PyObject *self, PyObject *args) {
    PyObject *random;
    unsigned short probes;
    int bits;
    if (!PyArg_ParseTuple(args, "HSi", &probes, &random, &bits)) return NULL;
    if (!has_size(random, CELL_BYTES * probes + SCALAR_DRAW_BYTES)) return NULL;
    if (!require(bits > 0 && bits <= 128, "a cell has from 1 to 128 bits")) return NULL;
    PyObject *row = new_bytes(row_bytes(probes));
    if (row) draw_row(into(row), in(random), probes, bits);
    return row;
}

static PyObject *py_commit_row(PyObject *self, PyObject *args) {
    shape s;
    PyObject *row;
    int most_lanes = MOST_LANES;
    if (!PyArg_ParseTuple(args, "O&S|i", to_shape, &s, &row, &most_lanes)) return NULL;
    if (!has_size(row, row_bytes(s.probes))) return NULL;
    PyObject *out = new_bytes(POINT_BYTES);
    if (out) WITHOUT_GIL(commit_row(into(out), &s, in(row), most_lanes));
    return out;
}

/* Reads a cell, which is signed if it has 16 bytes, and otherwise under q already. */
static scalar cell_mod_q(const u8 *cell, size_t size) {
    if (size == SCALAR_BYTES || cell[CELL_BYTES - 1] < 128) return read_scalar(cell, size);
    return sub_mod_q(scalar_of(0), scalar_of(-load(cell, CELL_BYTES)));
}

/* A negative fall multiplies the opposite point, so that its factor stays short. */
static bool read_falls(term *terms, size_t probes, const u8 *points, const u8 *row, size_t size) {
    scalar before = {{0}};
    for (size_t k = 0; k < probes; k++) {
        term *t = terms + k;
        if (read_point(&t->point, points + POINT_BYTES * k) == NOT_A_POINT) return false;
        scalar cell = cell_mod_q(row + size * k, size), rise = sub_mod_q(cell, before);
        t->factor = sub_mod_q(before, cell);
        if (bit_length(&rise) < bit_length(&t->factor)) {
            *t = (term){negated(&t->point), rise};
            t->point.product = field_carry(t->point.product);
        }
        before = cell;
    }
    return read_terms(terms + probes, 1, points + POINT_BYTES * probes, row + size * probes);
}

static PyObject *py_commit_public(PyObject *self, PyObject *args) {
    PyObject *points, *row;
    int size, portable;
    if (!PyArg_ParseTuple(args, "SSip", &points, &row, &size, &portable)) return NULL;
    size_t count = size_of(points) / POINT_BYTES;
    if (!require(count && (size == CELL_BYTES || size == SCALAR_BYTES), "not the shape of a row")) return NULL;
    if (!has_size(points, count * POINT_BYTES) || !has_size(row, size * (count - 1) + SCALAR_BYTES)) return NULL;
    term *terms = malloc(count * sizeof *terms);
    if (!terms) return PyErr_NoMemory();
    point sum;
    bool are_points, is_done;
    WITHOUT_GIL(are_points = read_falls(terms, count - 1, in(points), in(row), size);
                is_done = are_points && public_sum(&sum, terms, count, portable));
    free(terms);
    if (!require(are_points, "not a point")) return NULL;
    return is_done ? bytes_of_point(&sum) : PyErr_NoMemory();
}

/* Lists of scalars */

static PyObject *py_draw_scalars(PyObject *self, PyObject *args) {
    PyObject *random;
    if (!PyArg_ParseTuple(args, "S", &random)) return NULL;
    size_t count = size_of(random) / SCALAR_DRAW_BYTES;
    PyObject *out = has_size(random, count * SCALAR_DRAW_BYTES) ? new_bytes(count * SCALAR_BYTES) : NULL;
    for (size_t k = 0; out && k < count; k++) {
        scalar drawn = drawn_scalar(in(random) + SCALAR_DRAW_BYTES * k);
        memcpy(into(out) + SCALAR_BYTES * k, &drawn, SCALAR_BYTES);
    }
    return out;
}

static PyObject *py_add_multiple(PyObject *self, PyObject *args) {
    PyObject *first, *factor, *second;
    if (!PyArg_ParseTuple(args, "SSS", &first, &factor, &second)) return NULL;
    size_t size = size_of(first) / SCALAR_BYTES * SCALAR_BYTES;
    if (!has_size(first, size) || !has_size(factor, SCALAR_BYTES) || !has_size(second, size)) return NULL;
    PyObject *out = new_bytes(size);
    scalar f = read_scalar(in(factor), SCALAR_BYTES);
    for (size_t at = 0; out && at < size; at += SCALAR_BYTES) {
        scalar a = read_scalar(in(first) + at, SCALAR_BYTES), b = read_scalar(in(second) + at, SCALAR_BYTES);
        tally sum = {{0}};
        tally_add(&sum, a.word, 4);
        tally_product(&sum, f.word, 4, b.word, 4);
        a = public_mod_q(&sum);
        memcpy(into(out) + at, &a, SCALAR_BYTES);
    }
    return out;
}

static PyObject *py_are_under_q(PyObject *self, PyObject *args) {
    PyObject *scalars;
    if (!PyArg_ParseTuple(args, "S", &scalars)) return NULL;
    if (!has_size(scalars, size_of(scalars) / SCALAR_BYTES * SCALAR_BYTES)) return NULL;
    for (size_t at = 0; at < size_of(scalars); at += SCALAR_BYTES)
        if (!is_under_q(read_scalar(in(scalars) + at, SCALAR_BYTES))) Py_RETURN_FALSE;
    Py_RETURN_TRUE;
}

/* The prover */

static PyObject *py_round_bid(PyObject *self, PyObject *args) {
    shape s;
    unsigned long long rating;
    PyObject *bid;
    if (!PyArg_ParseTuple(args, "O&KS", to_shape, &s, &rating, &bid) || !has_size(bid, BID_BYTES * s.probes))
        return NULL;
    PyObject *out = new_bytes(ROOT_BYTES * s.roots);
    if (out) round_bid(into(out), &s, rating, in(bid));
    return out;
}

static PyObject *py_input_row(PyObject *self, PyObject *args) {
    witness w;
    unsigned long long rating, scale;
    if (!PyArg_ParseTuple(args, "O&KK", to_witness, &w, &rating, &scale)) return NULL;
    PyObject *out = new_bytes(row_bytes(w.shape.probes));
    if (out) write_input(into(out), &w, rating, scale);
    return out;
}

static PyObject *py_commitment(PyObject *self, PyObject *args) {
    witness w;
    unsigned long long rating;
    if (!PyArg_ParseTuple(args, "O&K", to_witness, &w, &rating)) return NULL;
    PyObject *out = new_bytes(POINT_BYTES);
    if (out) WITHOUT_GIL(write_commitment(into(out), &w, rating));
    return out;
}

static PyObject *py_t1(PyObject *self, PyObject *args) {
    witness w;
    PyObject *g;
    if (!PyArg_ParseTuple(args, "O&S", to_witness, &w, &g) || !has_size(g, G_BYTES)) return NULL;
    PyObject *out = new_bytes(POINT_BYTES);
    if (out) WITHOUT_GIL(write_t1(into(out), &w, in(g)));
    return out;
}

static PyObject *py_t0_and_sums(PyObject *self, PyObject *args) {
    witness w;
    PyObject *g, *picks;
    if (!PyArg_ParseTuple(args, "O&SS", to_witness, &w, &g, &picks)) return NULL;
    if (!has_size(g, G_BYTES) || !has_size(picks, picks_bytes(&w.shape))) return NULL;
    PyObject *out = new_bytes(TAU_AT - T0_AT);
    if (out) WITHOUT_GIL(write_t0_and_sums(into(out), &w, in(g), in(picks)));
    return out;
}

static PyObject *py_answers(PyObject *self, PyObject *args) {
    witness w;
    PyObject *e_and_f, *key;
    if (!PyArg_ParseTuple(args, "O&SS", to_witness, &w, &e_and_f, &key)) return NULL;
    if (!has_size(e_and_f, 2 * E_BYTES) || !has_size(key, SCALAR_BYTES)) return NULL;
    PyObject *out = new_bytes(proof_bytes(&w.shape) - TAU_AT);
    if (out) write_answers(into(out), &w, in(e_and_f), in(key));
    return out;
}

/* The verifier */

static bool to_claim(claim *out, const shape *s, PyObject *given) {
    PyObject *entry, *proof, *g, *picks, *e_and_f;
    unsigned long long weight;
    if (!require(PyTuple_Check(given), "a claim is a tuple")) return false;
    if (!PyArg_ParseTuple(given, "SSSSSK", &entry, &proof, &g, &picks, &e_and_f, &weight)) return false;
    *out = (claim){in(entry), size_of(proof) == proof_bytes(s) ? in(proof) : NULL, in(g), in(picks), in(e_and_f), weight};
    return has_size(entry, ENTRY_BYTES) && has_size(g, G_BYTES) && has_size(picks, picks_bytes(s)) &&
           has_size(e_and_f, 2 * E_BYTES);
}

static PyObject *py_residue(PyObject *self, PyObject *args) {
    shape s;
    PyObject *given;
    int portable;
    if (!PyArg_ParseTuple(args, "O&O!p", to_shape, &s, &PyTuple_Type, &given, &portable)) return NULL;
    size_t count = PyTuple_GET_SIZE(given);
    claim *claims = malloc((count + 1) * sizeof *claims);
    PyObject *flags = claims ? new_bytes(count) : PyErr_NoMemory(), *result = NULL;
    size_t read = 0;
    while (flags && read < count && to_claim(claims + read, &s, PyTuple_GET_ITEM(given, read))) read++;
    if (flags && read == count) {
        batch all = {s, claims, count};
        u8 residue[POINT_BYTES];
        bool is_done;
        WITHOUT_GIL(is_done = write_residue(residue, into(flags), &all, portable));
        result = is_done ? Py_BuildValue("y#O", residue, (Py_ssize_t)POINT_BYTES, flags) : PyErr_NoMemory();
    }
    free(claims);
    Py_XDECREF(flags);
    return result;
}

static PyObject *py_has_ifma(PyObject *self, PyObject *nothing) { return PyBool_FromLong(has_ifma()); }

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {
    METHOD(point_kind),
    METHOD(decompress),
    METHOD(tabulate),
    METHOD(add_points),
    METHOD(public_sum),
    METHOD(secret_sum),
    METHOD(key_of),
    METHOD(key_pair),
    METHOD(add_rows),
    METHOD(weigh_rows),
    METHOD(draw_row),
    METHOD(commit_row),
    METHOD(commit_public),
    METHOD(draw_scalars),
    METHOD(add_multiple),
    METHOD(are_under_q),
    METHOD(round_bid),
    METHOD(input_row),
    METHOD(commitment),
    METHOD(t1),
    METHOD(t0_and_sums),
    METHOD(answers),
    METHOD(residue),
    {"has_ifma", py_has_ifma, METH_NOARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef module = {.m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&module); }
