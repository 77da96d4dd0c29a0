/* The loops of rows.py and inputs.py, fused so that each row is touched once. Those say what each one means.
 *
 * Rows are int64 and indices int32, in C order. Sums wrap, so they are done unsigned. Rows that came off
 * the wire may be unaligned. Every size and index is checked here, whatever the caller has done.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

typedef uint64_t cell __attribute__((aligned(1)));
typedef double number __attribute__((aligned(1)));
typedef int32_t place __attribute__((aligned(1)));

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORISED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORISED
#endif

static int holds(const Py_buffer *rows, Py_ssize_t count, Py_ssize_t width) {
    return rows->len == count * width * 8;
}

static int within(const Py_buffer *index, const Py_buffer *table, Py_ssize_t width) {
    const place *at = index->buf;
    Py_ssize_t count = index->len / 4, limit = table->len / (8 * width);
    int outside = 0;
    for (Py_ssize_t i = 0; i < count; i++) outside |= at[i] < 0 || at[i] >= limit;
    return !outside;
}

static PyObject *finish(int sound, Py_buffer *buffers, int count) {
    for (int i = 0; i < count; i++) PyBuffer_Release(&buffers[i]);
    if (!sound) return PyErr_Format(PyExc_ValueError, "an array has the wrong size, or an index is outside it");
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

VECTORISED static void enter_loop(Py_ssize_t count, Py_ssize_t width, cell *restrict running_sum, const place *edge,
                                  const cell *restrict totals, cell *restrict mass, const place *local_index) {
    for (Py_ssize_t i = 0; i < count; i++, totals += width) {
        cell *held = running_sum + edge[i] * width, *own = mass + local_index[i] * width;
        for (Py_ssize_t c = 0; c < width; c++) {
            own[c] += totals[c] - held[c];
            held[c] = totals[c];
        }
    }
}

static PyObject *enter(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[5]; /* running_sum, edges, totals, mass, local_indices */
    if (!PyArg_ParseTuple(args, "nw*y*y*w*y*", &width, b, b + 1, b + 2, b + 3, b + 4)) return NULL;
    Py_ssize_t count = b[1].len / 4;
    int sound = width > 0 && holds(b + 2, count, width) && b[4].len == b[1].len &&
                within(b + 1, b, width) && within(b + 4, b + 3, width);
    if (sound) enter_loop(count, width, b[0].buf, b[1].buf, b[2].buf, b[3].buf, b[4].buf);
    return finish(sound, b, 5);
}

VECTORISED static void charge_loop(Py_ssize_t count, Py_ssize_t width, cell *restrict masks, const place *local_index,
                                   cell *restrict debt, const cell *restrict share) {
    for (Py_ssize_t i = 0; i < count; i++, masks += width) {
        cell *owed = debt + local_index[i] * width;
        const cell *own = share + local_index[i] * width;
        for (Py_ssize_t c = 0; c < width; c++) {
            owed[c] += masks[c];
            masks[c] += own[c];
        }
    }
}

static PyObject *charge(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[4]; /* masks, local_indices, debt, share */
    if (!PyArg_ParseTuple(args, "nw*y*w*y*", &width, b, b + 1, b + 2, b + 3)) return NULL;
    Py_ssize_t count = b[1].len / 4;
    int sound = width > 0 && holds(b, count, width) && b[3].len == b[2].len && within(b + 1, b + 2, width);
    if (sound) charge_loop(count, width, b[0].buf, b[1].buf, b[2].buf, b[3].buf);
    return finish(sound, b, 4);
}

VECTORISED static void add_loop(Py_ssize_t count, Py_ssize_t width, cell *restrict target, const place *index,
                                const cell *restrict rows) {
    for (Py_ssize_t i = 0; i < count; i++, rows += width)
        for (Py_ssize_t c = 0; c < width; c++) target[index[i] * width + c] += rows[c];
}

static PyObject *add_rows(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[3]; /* target, index, rows */
    if (!PyArg_ParseTuple(args, "nw*y*y*", &width, b, b + 1, b + 2)) return NULL;
    Py_ssize_t count = b[1].len / 4;
    int sound = width > 0 && holds(b + 2, count, width) && within(b + 1, b, width);
    if (sound) add_loop(count, width, b[0].buf, b[1].buf, b[2].buf);
    return finish(sound, b, 3);
}

/* It rounds down, as NumPy does. */
static inline uint64_t divided(uint64_t whole, uint64_t parts) {
    uint64_t sign = -(whole >> 63);
    return (whole ^ sign) / parts ^ sign;
}

static inline void deal_row(Py_ssize_t width, cell *restrict own, cell *restrict owed, cell *restrict each,
                            uint64_t degree) {
    for (Py_ssize_t c = 0; c < width; c++) {
        uint64_t share = divided(own[c], degree + 1), back = divided(owed[c], degree ? degree : 1);
        own[c] -= share * degree;
        owed[c] -= back * degree;
        each[c] = share - back;
    }
}

VECTORISED static void deal_loop(Py_ssize_t count, Py_ssize_t width, cell *restrict mass, cell *restrict debt,
                                 const place *degree, cell *restrict each) {
    for (Py_ssize_t i = 0; i < count; i++, mass += width, debt += width, each += width) {
        /* The usual degree is spelt out, so that the compiler need not divide. */
        if (degree[i] == 2) deal_row(width, mass, debt, each, 2);
        else deal_row(width, mass, debt, each, (uint32_t)degree[i]);
    }
}

static PyObject *deal(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[4]; /* mass, debt, degrees, each */
    if (!PyArg_ParseTuple(args, "nw*w*y*w*", &width, b, b + 1, b + 2, b + 3)) return NULL;
    Py_ssize_t count = b[2].len / 4;
    int sound = width > 0 && holds(b, count, width) && holds(b + 1, count, width) && holds(b + 3, count, width);
    if (sound) deal_loop(count, width, b[0].buf, b[1].buf, b[2].buf, b[3].buf);
    return finish(sound, b, 4);
}

static inline void split_row(Py_ssize_t width, cell *restrict own, cell *restrict running_sum, const place *edge,
                             int64_t degree) {
    for (Py_ssize_t c = 0; c < width; c++) {
        uint64_t share = divided(own[c], degree + 1);
        own[c] -= share * degree;
        for (int64_t i = 0; i < degree; i++) running_sum[edge[i] * width + c] += share;
    }
}

VECTORISED static void split_loop(Py_ssize_t count, Py_ssize_t width, cell *restrict mass, const place *local_index,
                                  cell *restrict running_sum, const place *edge) {
    for (Py_ssize_t first = 0, end = 0; first < count; first = end) {
        while (end < count && local_index[end] == local_index[first]) end++;
        cell *own = mass + local_index[first] * width;
        /* The usual degrees are spelt out, so that the compiler need not divide. */
        if (end - first == 1) split_row(width, own, running_sum, edge + first, 1);
        else if (end - first == 2) split_row(width, own, running_sum, edge + first, 2);
        else split_row(width, own, running_sum, edge + first, end - first);
    }
}

static PyObject *split(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[4]; /* mass, local_indices, running_sum, edges */
    if (!PyArg_ParseTuple(args, "nw*y*w*y*", &width, b, b + 1, b + 2, b + 3)) return NULL;
    int sound = width > 0 && b[3].len == b[1].len && within(b + 1, b, width) && within(b + 3, b + 2, width);
    if (sound) split_loop(b[1].len / 4, width, b[0].buf, b[1].buf, b[2].buf, b[3].buf);
    return finish(sound, b, 4);
}

static inline double clipped(double value, double least, double most) {
    value = value < least ? least : value;
    return value > most ? most : value;
}

/* The steps and their order are those of Bids.responses, so that both round alike. It skips no row, so its
 * time says nothing of the bid. Until the last step, `rows` holds how far each agent's power has dropped. */
VECTORISED static void respond_loop(Py_ssize_t width, double floor, double cap, double units_a_kw, Py_buffer *b,
                                    double *restrict level_kw) {
    Py_ssize_t agents = b[0].len / (8 * width), probes = b[1].len / 8, count = b[2].len / 4;
    number *restrict rows = b[0].buf;
    const number *restrict probe = b[1].buf, *p_max = b[3].buf, *p_min = b[4].buf, *lo = b[5].buf, *hi = b[6].buf;
    const place *local_index = b[2].buf;
    for (Py_ssize_t i = 0; i < count; i++) {
        level_kw[local_index[i]] += p_max[i];
        double low = lo[i], high = hi[i], swing_kw = p_max[i] - p_min[i];
        double scale = isinf(high - low) ? 0.5 : 1, span = high * scale - low * scale + (high == low);
        double step_at_cap = (low == cap) & (high == low);
        number *drop_kw = rows + local_index[i] * width;
        for (Py_ssize_t c = 0; c < probes; c++) {
            double price = clipped(probe[c], floor, cap);
            double share = clipped((price * scale - low * scale) / span, price > high ? 1 : 0, 1);
            drop_kw[c] += (share + (probe[c] > cap ? step_at_cap : 0)) * swing_kw;
        }
    }
    for (Py_ssize_t i = 0; i < agents; i++, rows += width) {
        for (Py_ssize_t c = 0; c < probes; c++) {
            int64_t units = (int64_t)rint((level_kw[i] - rows[c]) * units_a_kw);
            memcpy(rows + c, &units, 8);
        }
    }
}

static PyObject *respond(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    double floor, cap, units_a_kw;
    Py_buffer b[7]; /* rows of zeros, probes, local_indices, p_max_kw, p_min_kw, price_lo, price_hi */
    if (!PyArg_ParseTuple(args, "ndddw*y*y*y*y*y*y*", &width, &floor, &cap, &units_a_kw, b, b + 1, b + 2, b + 3,
                          b + 4, b + 5, b + 6))
        return NULL;
    int sound = width > 0 && b[1].len / 8 <= width && within(b + 2, b, width);
    for (int i = 3; i < 7; i++) sound &= holds(b + i, b[2].len / 4, 1);
    double *level_kw = sound ? PyMem_Calloc(b[0].len / (8 * width), 8) : NULL;
    if (level_kw) respond_loop(width, floor, cap, units_a_kw, b, level_kw);
    else if (sound) PyErr_NoMemory();
    PyMem_Free(level_kw);
    return finish(sound, b, 7);
}

static PyMethodDef methods[] = {
    {"enter", enter, METH_VARARGS, NULL},
    {"charge", charge, METH_VARARGS, NULL},
    {"add_rows", add_rows, METH_VARARGS, NULL},
    {"deal", deal, METH_VARARGS, NULL},
    {"respond", respond, METH_VARARGS, NULL},
    {"split", split, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_rows", NULL, -1, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModule_Create(&module); }
