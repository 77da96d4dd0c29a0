/* The swarm's native module. `_native.pyi` describes each function. Its only caller is the swarm, so sizes are
 * taken on trust. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "arenas.h"
#include "hearing.h"

enum { AT_A_TURN = 32, WORK_AT_A_TURN = 4 }; /* so that no kind of task holds up another */
#define NAP_S 0.004 /* when it is idle, since waking for each packet costs more than the packet */

static int seats;

/* What Python has a home do is done no sooner than it is called for. */
static int to_home(PyObject *seat, home **found) {
    *found = homes + PyLong_AsLong(seat);
    if (PyErr_Occurred()) return false;
    if (*found != calling_python) (*found)->now = fmax((*found)->now, now_s());
    return true;
}

static int to_piece(PyObject *object, piece *found) {
    *found = (piece){PyBytes_AsString(object), PyBytes_Size(object)};
    return !PyErr_Occurred();
}

#define TAKE(format, ...)                                                                                              \
    home *h;                                                                                                           \
    if (!PyArg_ParseTuple(args, "O&" format, to_home, &h, ##__VA_ARGS__)) return NULL

/* The process */

static PyObject *py_use_huge_pages(PyObject *self, PyObject *nothing) {
    use_huge_pages();
    Py_RETURN_NONE;
}

static PyObject *py_start(PyObject *self, PyObject *args) {
    PyObject *source;
    if (!PyArg_ParseTuple(args, "iO", &seats, &source)) return NULL;
    read_rules(source);
    srand48(getpid() ^ time(NULL) << 16);
    read_the_wall_clock();
    timers.count = work.count = 0;
    if ((poller = epoll_create1(EPOLL_CLOEXEC)) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    if (!(homes = calloc(seats, sizeof *homes))) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static bool read_sockets(void) {
    struct epoll_event ready[AT_A_TURN];
    int count = epoll_wait(poller, ready, AT_A_TURN, 0);
    for (int i = 0; i < count; i++) prefetch(ready[i].data.ptr, offsetof(home, keys));
    for (int i = 0; i < count; i++) {
        home *h = ready[i].data.ptr;
        if (h->connection.phase == CLOSED || h->connection.phase == ABANDONED) continue;
        h->heard_at = now_s();
        prefetch(h->sessions.all, h->sessions.count * sizeof(session));
        if (ready[i].events & EPOLLOUT) send_unsent(&h->connection);
        if (ready[i].events & ~EPOLLOUT) read_home(h, h->heard_at);
    }
    return count > 0;
}

static void rest(double until) {
    until = fmin(fmin(until, next_at(&bursts)), fmin(next_at(&timers), next_at(&work)));
    Py_BEGIN_ALLOW_THREADS
    usleep(1e6 * NAP_S);
    double left_s = until - now_s();
    if (left_s > 0) poll(&(struct pollfd){poller, POLLIN}, 1, ceil(1000 * left_s));
    Py_END_ALLOW_THREADS
}

static PyObject *py_play(PyObject *self, PyObject *longest_s) {
    double until = now_s() + PyFloat_AsDouble(longest_s);
    if (PyErr_Occurred()) return NULL;
    has_called_python = false;
    do {
        read_the_wall_clock();
        bool was_busy = deliver_bursts(AT_A_TURN) | read_sockets() | run_timers(&timers, AT_A_TURN);
        was_busy |= run_timers(&work, WORK_AT_A_TURN);
        if (!was_busy && now_s() < until) rest(until);
    } while (!has_called_python && now_s() < until);
    Py_RETURN_NONE;
}

static PyObject *py_take_waits(PyObject *self, PyObject *nothing) {
    PyObject *both = Py_BuildValue("y#y#", unread_packets, sizeof(waits), late_bursts, sizeof(waits));
    memset(unread_packets, 0, sizeof(waits));
    memset(late_bursts, 0, sizeof(waits));
    return both;
}

static PyObject *py_keep_portable(PyObject *self, PyObject *is_wanted) {
    is_portable = PyObject_IsTrue(is_wanted);
    Py_RETURN_NONE;
}

static PyObject *py_tabulate(PyObject *self, PyObject *source) {
    fixed_parts fixed = fixed_parts_in(source);
    for (int k = 0; k < fixed.shape.probes; k++) places_in(of_falls, fixed.on_falls, k, 64);
    for (int j = 0; j < fixed.shape.roots; j++) places_in(of_roots, fixed.on_roots, j, 32);
    Py_RETURN_NONE;
}

/* A home's machine */

static PyObject *py_install(PyObject *self, PyObject *args) {
    PyObject *source, *certificate, *head;
    TAKE("OSO", &source, &certificate, &head);
    h->number = integer_in(source, "number");
    h->line = (line){&h->connection, NUMBER(delay_s), NUMBER(jitter_s), NUMBER(bits_s)};
    h->save_s = number_in(source, "save_s");
    h->down_s = number_in(source, "down_s");
    h->stall_s = number_in(source, "stall_s");
    to_piece(Py_NewRef(certificate), &h->certificate);
    h->head = head == Py_None ? NULL : held(view_of(head));
    Py_RETURN_NONE;
}

static PyObject *py_give_keys(PyObject *self, PyObject *args) {
    piece packed;
    TAKE("O&", to_piece, &packed);
    if (packed.size != sizeof h->keys) return PyErr_Format(PyExc_ValueError, "the keys have another size");
    memcpy(&h->keys, packed.data, sizeof h->keys);
    Py_RETURN_NONE;
}

static PyObject *py_adopt(PyObject *self, PyObject *args) {
    PyObject *handle;
    TAKE("O", &handle);
    REPLACE(h->cell, view_of(handle));
    Py_RETURN_NONE;
}

static PyObject *py_boot(PyObject *self, PyObject *args) {
    unsigned long long life;
    TAKE("K", &life);
    h->memory.life = life;
    save(h); /* it tries its disk */
    h->memory.disk.saving_s = h->save_s;
    Py_RETURN_NONE;
}

static PyObject *py_crash(PyObject *self, PyObject *args) {
    TAKE("");
    crash(h);
    Py_RETURN_NONE;
}

static PyObject *py_stalled_until(PyObject *self, PyObject *args) {
    TAKE("");
    return PyFloat_FromDouble(h->line.stalled_until);
}

static PyObject *py_until_saved_s(PyObject *self, PyObject *args) {
    TAKE("");
    return PyFloat_FromDouble(until_saved_s(h));
}

/* Connections */

static PyObject *py_dial(PyObject *self, PyObject *args) {
    const char *name, *port;
    TAKE("ss", &name, &port);
    struct addrinfo *broker;
    int error = getaddrinfo(name, port, &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &broker);
    if (error) return PyErr_Format(PyExc_OSError, "%s: %s", name, gai_strerror(error));
    h->heard_at = now_s();
    PyObject *result = dial(&h->connection, broker) ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
    freeaddrinfo(broker);
    return result;
}

static PyObject *py_want_every_beacon(PyObject *self, PyObject *args) {
    int is_wanted;
    TAKE("p", &is_wanted);
    h->wants_every_beacon = is_wanted;
    h->rests_until = 0;
    Py_RETURN_NONE;
}

static PyObject *py_write(PyObject *self, PyObject *args) {
    piece lines;
    TAKE("O&", to_piece, &lines);
    write_plain(&h->connection, lines.data, lines.size);
    Py_RETURN_NONE;
}

static PyObject *py_hang_up(PyObject *self, PyObject *args) {
    TAKE("");
    hang_up(&h->connection);
    Py_RETURN_NONE;
}

static PyObject *py_quiet_since(PyObject *self, PyObject *at) {
    double since = PyFloat_AsDouble(at);
    PyObject *quiet = PyErr_Occurred() ? NULL : PyList_New(0);
    for (int seat = 0; quiet && seat < seats; seat++) {
        const home *h = &homes[seat];
        if (h->heard_at >= since || h->rests_until >= since || !h->memory.life) continue;
        PyObject *item = checked(Py_BuildValue("id", seat, h->heard_at));
        PyList_Append(quiet, item);
        Py_DECREF(item);
    }
    return quiet;
}

/* Sessions */

static PyObject *py_add_session(PyObject *self, PyObject *args) {
    session s = {0};
    int is_calling;
    piece id, sending, receiving;
    TAKE("ipO&O&O&", &s.peer, &is_calling, to_piece, &id, to_piece, &sending, to_piece, &receiving);
    s.is_calling = is_calling;
    memcpy(s.id, id.data, sizeof s.id);
    memcpy(s.sending_key, sending.data, KEY_BYTES);
    memcpy(s.receiving_key, receiving.data, KEY_BYTES);
    add_session(&h->sessions, &s);
    Py_RETURN_NONE;
}

static PyObject *py_session_id(PyObject *self, PyObject *args) {
    int peer, is_calling;
    TAKE("ip", &peer, &is_calling);
    session *s = session_with(&h->sessions, peer, is_calling);
    return s ? PyBytes_FromStringAndSize((const char *)s->id, sizeof s->id) : Py_NewRef(Py_None);
}

static PyObject *py_end_session(PyObject *self, PyObject *args) {
    int peer, is_calling;
    TAKE("ip", &peer, &is_calling);
    session *s = session_with(&h->sessions, peer, is_calling);
    if (s) end_session(&h->sessions, s);
    Py_RETURN_NONE;
}

static PyObject *py_say(PyObject *self, PyObject *args) {
    int peer;
    piece packet;
    TAKE("iO&", &peer, to_piece, &packet);
    memcpy(publish(h, peer, packet.size), packet.data, packet.size);
    Py_RETURN_NONE;
}

static PyObject *py_seal(PyObject *self, PyObject *args) {
    int peer;
    piece frame;
    TAKE("iO&", &peer, to_piece, &frame);
    session *s = session_with(&h->sessions, peer, true);
    if (s) seal_frame(h, s, frame);
    return PyBool_FromLong(s != NULL);
}

/* Messages */

static PyObject *py_send(PyObject *self, PyObject *args) {
    int peer;
    piece frame;
    TAKE("iO&", &peer, to_piece, &frame);
    send_frame(h, peer, frame);
    Py_RETURN_NONE;
}

static PyObject *py_hear(PyObject *self, PyObject *args) {
    int peer;
    piece frame;
    TAKE("iO&", &peer, to_piece, &frame);
    hear_frame(h, peer, frame);
    Py_RETURN_NONE;
}

static PyObject *py_standing(PyObject *self, PyObject *args) {
    int server;
    TAKE("i", &server);
    return PyBytes_FromStringAndSize((char *)draft, write_standing(h, server) - draft);
}

static PyObject *py_last_seen(PyObject *self, PyObject *args) {
    TAKE("");
    return Py_BuildValue("O(iid)", h->head ? h->head->view.source : Py_None, h->last_pass.interval, h->last_pass.number,
                         h->last_pass.gate_closed_at);
}

static PyObject *py_sign(PyObject *self, PyObject *args) {
    piece data;
    u8 signature[SIGNATURE_BYTES];
    TAKE("O&", to_piece, &data);
    sign_openly(signature, h->keys.signing_key, h->keys.public_key, PIECES(rules.signature_context, data));
    return PyBytes_FromStringAndSize((char *)signature, sizeof signature);
}

#define TAKING_ONE(name) {#name, py_##name, METH_O, NULL}
#define TAKING_ANY(name) {#name, py_##name, METH_VARARGS, NULL}

static PyMethodDef functions[] = {
    TAKING_ANY(use_huge_pages), TAKING_ANY(start), TAKING_ONE(play), TAKING_ANY(take_waits),
    TAKING_ONE(keep_portable), TAKING_ONE(view_cell), TAKING_ONE(view_graph), TAKING_ONE(view_plan),
    TAKING_ONE(view_excerpt), TAKING_ANY(install), TAKING_ANY(give_keys), TAKING_ANY(adopt), TAKING_ANY(boot),
    TAKING_ANY(crash), TAKING_ANY(stalled_until), TAKING_ANY(until_saved_s), TAKING_ANY(dial),
    TAKING_ANY(want_every_beacon), TAKING_ANY(write), TAKING_ANY(hang_up), TAKING_ONE(quiet_since),
    TAKING_ANY(add_session), TAKING_ANY(session_id), TAKING_ANY(end_session), TAKING_ANY(say), TAKING_ANY(seal),
    TAKING_ANY(send), TAKING_ANY(hear), TAKING_ANY(standing), TAKING_ANY(last_seen), TAKING_ANY(sign),
    TAKING_ONE(tabulate), {0},
};

PyMODINIT_FUNC PyInit__native(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_native", .m_size = -1, .m_methods = functions};
    start_ciphers();
    PyObject *module = PyModule_Create(&definition);
    if (!module || PyModule_AddIntMacro(module, FRAME) || PyModule_AddIntMacro(module, PACKET) ||
        PyModule_AddIntMacro(module, BEACON) || PyModule_AddIntMacro(module, OPENED) ||
        PyModule_AddIntMacro(module, PONG) || PyModule_AddIntMacro(module, LOST) ||
        PyModule_AddIntMacro(module, UNSENT))
        return NULL;
    return module;
}
