/* What Python works out once for many homes. Each struct is a view of the object of that name in `views.py`. */
#pragma once
#include <Python.h>

#include "bid.h"

/* An error in Python ends the process, since no home could go on truly. */
static PyObject *checked(PyObject *result) {
    if (result && !PyErr_Occurred()) return result;
    PyErr_Print();
    _exit(1);
}

static double as_number(PyObject *result) {
    double number = PyFloat_AsDouble(checked(result));
    Py_DECREF(checked(result));
    return number;
}

static double number_in(PyObject *source, const char *name) { return as_number(PyObject_GetAttrString(source, name)); }

static int64_t integer_in(PyObject *source, const char *name) {
    PyObject *found = checked(PyObject_GetAttrString(source, name));
    int64_t integer = PyLong_AsLongLong(found);
    Py_DECREF(checked(found));
    return integer;
}

/* What these two return lasts as long as the source. */
static PyObject *object_in(PyObject *source, const char *name) {
    PyObject *found = checked(PyObject_GetAttrString(source, name));
    Py_DECREF(found);
    return found;
}

static piece bytes_in(PyObject *source, const char *name) {
    Py_buffer view;
    checked(PyObject_GetBuffer(object_in(source, name), &view, PyBUF_SIMPLE) ? NULL : source);
    PyBuffer_Release(&view);
    return (piece){view.buf, view.len};
}

#define NUMBER(name) .name = number_in(source, #name)
#define INTEGER(name) .name = integer_in(source, #name)
#define OBJECT(name) .name = object_in(source, #name)
#define BYTES(name) .name = bytes_in(source, #name)
#define ARRAY(name) .name = (void *)bytes_in(source, #name).data

static struct rules {
    double loss, duplicate, control_loss, control_duplicate, reorder, late, late_s, overtake_within_s;
    double answering_s, acting_s, prompt_s, proving_step_s;
    double ask_masses_again_s, resend_growth, longest_resend_s;
    int in_a_pass, outer, ratio_passed_to, asks_a_notice;
    bool has_a_period;
    piece signature_context, sealed_setpoints;
    int32_t *next_interval, *bytes_sent, *frames_sent;
    PyObject *hear, *commit;
} rules;

static void read_rules(PyObject *source) {
    rules = (struct rules){
        NUMBER(loss), NUMBER(duplicate), NUMBER(control_loss), NUMBER(control_duplicate), NUMBER(reorder),
        NUMBER(late), NUMBER(late_s), NUMBER(overtake_within_s), NUMBER(answering_s), NUMBER(acting_s),
        NUMBER(prompt_s), NUMBER(proving_step_s), INTEGER(asks_a_notice),
        NUMBER(ask_masses_again_s), NUMBER(resend_growth), NUMBER(longest_resend_s), INTEGER(in_a_pass),
        INTEGER(outer), INTEGER(ratio_passed_to), INTEGER(has_a_period),
        BYTES(signature_context), BYTES(sealed_setpoints), ARRAY(next_interval), ARRAY(bytes_sent),
        ARRAY(frames_sent), OBJECT(hear), OBJECT(commit),
    };
    Py_INCREF(source);
}

/* Every view starts with this. It lasts while anybody holds its handle. */
typedef struct {
    PyObject *handle, *source;
} view;

typedef struct {
    view view;
    int version, hosts;
    double ratio_within_s;
    const int32_t *host_numbers;
    const bool *has_homes, *takes_any;
    PyObject *graph, *plan, *excerpt, *own_price;
} cell;

typedef struct {
    int32_t neighbour, layer, is_sent;
} edge_end;

typedef struct {
    view view;
    cell *cell;
    const int32_t *first_end;
    const edge_end *ends;
} graph;

typedef struct {
    view view;
    int interval, number;
    int64_t plan, pass_id;
    double gate_closed_at;
    const u8 *pass_digest, *digest;
    piece name;
    ladder ladder;
    fixed_parts fixed[2]; /* by the roots for each probe, less one */
    const bool *has_a_bid;
    const int32_t *first_row;
    const bid_row *rows;
} cell_plan;

typedef struct {
    view view;
    int interval;
    int64_t pass_id;
    double fresh_until;
    piece hash, participants;
    bool *has_had_it, *has_followed;
    double *acted_at, *own_price;
} excerpt;

static void free_view(PyObject *handle) {
    view *v = PyCapsule_GetPointer(handle, NULL);
    Py_DECREF(v->source);
    free(v);
}

static PyObject *handle_of(const void *filled, size_t size, PyObject *source) {
    view *v = memcpy(resized(NULL, size), filled, size);
    *v = (view){checked(PyCapsule_New(v, NULL, free_view)), Py_NewRef(source)};
    return v->handle;
}

static void *view_of(PyObject *handle) { return PyCapsule_GetPointer(checked(handle), NULL); }

static void *held(void *any) { return any ? Py_INCREF(((view *)any)->handle), any : NULL; }

static void let_go(void *any) {
    if (any) Py_DECREF(((view *)any)->handle);
}

#define REPLACE(slot, value)                                                                                           \
    do {                                                                                                               \
        void *old = slot;                                                                                              \
        slot = held(value);                                                                                            \
        let_go(old);                                                                                                   \
    } while (0)

static PyObject *py_view_cell(PyObject *self, PyObject *source) {
    cell filled = {
        INTEGER(version), INTEGER(hosts), NUMBER(ratio_within_s), ARRAY(host_numbers), ARRAY(has_homes),
        ARRAY(takes_any), OBJECT(graph),  OBJECT(plan),           OBJECT(excerpt),     OBJECT(own_price),
    };
    return handle_of(&filled, sizeof filled, source);
}

static PyObject *py_view_graph(PyObject *self, PyObject *source) {
    graph filled = {.cell = view_of(object_in(source, "cell")), ARRAY(first_end), ARRAY(ends)};
    return handle_of(&filled, sizeof filled, source);
}

static fixed_parts fixed_parts_in(PyObject *source) {
    shape s = shape_of(NULL, integer_in(source, "probes"), integer_in(source, "roots_per_probe"));
    return (fixed_parts){s, ARRAY(on_falls), ARRAY(on_roots), ARRAY(draws), ARRAY(base)};
}

static PyObject *py_view_plan(PyObject *self, PyObject *source) {
    cell_plan filled = {
        INTEGER(interval), INTEGER(number), INTEGER(plan), INTEGER(pass_id), NUMBER(gate_closed_at),
        ARRAY(pass_digest), ARRAY(digest), BYTES(name), ARRAY(has_a_bid), ARRAY(first_row), ARRAY(rows),
        .ladder = {ARRAY(prices), NUMBER(floor), NUMBER(cap)},
        .fixed = {fixed_parts_in(object_in(source, "fine")), fixed_parts_in(object_in(source, "coarse"))},
    };
    return handle_of(&filled, sizeof filled, source);
}

static PyObject *py_view_excerpt(PyObject *self, PyObject *source) {
    excerpt filled = {
        INTEGER(interval), INTEGER(pass_id), NUMBER(fresh_until), BYTES(hash), BYTES(participants),
        ARRAY(has_had_it), ARRAY(has_followed), ARRAY(acted_at), ARRAY(own_price),
    };
    return handle_of(&filled, sizeof filled, source);
}
