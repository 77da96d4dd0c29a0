/* The loops of rows.py, fused so that each row is touched once. rows.py says what each one means.
 *
 * Rows are int64 and indices int32, in C order. Sums wrap, so they are done unsigned. Rows that came off
 * the wire may be unaligned. Every size and index is checked here, whatever the caller has done.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

typedef uint64_t cell __attribute__((aligned(1)));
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
    Py_RETURN_NONE;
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
                                   cell *restrict debt, const cell *restrict share, const cell *restrict before) {
    for (Py_ssize_t i = 0; i < count; i++, masks += width) {
        cell *owed = debt + local_index[i] * width;
        const cell *own = share + local_index[i] * width;
        for (Py_ssize_t c = 0; c < width; c++) {
            owed[c] += masks[c];
            masks[c] += own[c] + (before ? before[i * width + c] : 0);
        }
    }
}

static PyObject *charge(PyObject *self, PyObject *args) {
    Py_ssize_t width;
    Py_buffer b[5]; /* masks, local_indices, debt, share, before */
    if (!PyArg_ParseTuple(args, "nw*y*w*y*y*", &width, b, b + 1, b + 2, b + 3, b + 4)) return NULL;
    Py_ssize_t count = b[1].len / 4;
    int sound = width > 0 && holds(b, count, width) && (!b[4].len || holds(b + 4, count, width)) &&
                b[3].len == b[2].len && within(b + 1, b + 2, width);
    if (sound) charge_loop(count, width, b[0].buf, b[1].buf, b[2].buf, b[3].buf, b[4].len ? b[4].buf : NULL);
    return finish(sound, b, 5);
}

static inline void split_row(Py_ssize_t width, cell *restrict own, cell *restrict running_sum, const place *edge,
                             int64_t degree) {
    for (Py_ssize_t c = 0; c < width; c++) {
        int64_t whole = (int64_t)own[c], sign = -(whole < 0);
        uint64_t share = (uint64_t)(whole ^ sign) / (uint64_t)(degree + 1) ^ sign; /* rounds down, as NumPy does */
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

static PyMethodDef methods[] = {
    {"enter", enter, METH_VARARGS, NULL},
    {"charge", charge, METH_VARARGS, NULL},
    {"split", split, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_rows", NULL, -1, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModule_Create(&module); }
