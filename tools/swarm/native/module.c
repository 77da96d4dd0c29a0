/* The swarm's native module: what a home does for each packet, and the arithmetic of its bid.
 * `_native.pyi` describes each function. Its only caller is the swarm, so sizes are taken on trust. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "arenas.h"
#include "bid.h"
#include "line.h"
#include "nats.h"
#include "sessions.h"

typedef struct {
    connection connection; /* first, so that the poller's pointer is also the home's */
    line line;
    sessions sessions;
    int number;
    double heard_at, rests_until;
    bool wants_every_beacon;
} home;

enum { FRAME, PACKET, BEACON, OPENED, PONG, LOST };
enum { SOCKETS_A_POLL = 32 }; /* so that bursts leave on time, however many sockets wait */
enum { NAP_MS = 4 };          /* when it is idle, since waking for each packet costs more than the packet */

static home *homes;
static int seats;

static int to_home(PyObject *seat, home **found) {
    *found = homes + PyLong_AsLong(seat);
    return !PyErr_Occurred();
}

static int to_piece(PyObject *object, piece *found) {
    *found = (piece){PyBytes_AsString(object), PyBytes_Size(object)};
    return !PyErr_Occurred();
}

static void add_item(PyObject *list, PyObject *item) {
    if (!item || PyList_Append(list, item)) abort();
    Py_DECREF(item);
}

/* Connections */

static PyObject *py_start(PyObject *self, PyObject *args) {
    piece authority;
    if (!PyArg_ParseTuple(args, "iO&", &seats, to_piece, &authority)) return NULL;
    use_huge_pages();
    if (!start_tls(authority.data, authority.size)) return PyErr_Format(PyExc_ValueError, "not a certificate");
    if ((poller = epoll_create1(EPOLL_CLOEXEC)) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    if (!(homes = calloc(seats, sizeof *homes))) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *py_lay_line(PyObject *self, PyObject *args) {
    home *h;
    int number;
    double delay_s, jitter_s, bits_s;
    if (!PyArg_ParseTuple(args, "O&iddd", to_home, &h, &number, &delay_s, &jitter_s, &bits_s)) return NULL;
    h->number = number;
    h->line = (line){.connection = &h->connection, .delay_s = delay_s, .jitter_s = jitter_s, .bits_s = bits_s};
    Py_RETURN_NONE;
}

static PyObject *py_dial(PyObject *self, PyObject *args) {
    home *h;
    const char *name, *port;
    if (!PyArg_ParseTuple(args, "O&ss", to_home, &h, &name, &port)) return NULL;
    struct addrinfo *broker;
    int error = getaddrinfo(name, port, &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &broker);
    if (error) return PyErr_Format(PyExc_OSError, "%s: %s", name, gai_strerror(error));
    h->heard_at = now_s();
    PyObject *result = dial(&h->connection, broker) ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
    freeaddrinfo(broker);
    return result;
}

static PyObject *py_want_every_beacon(PyObject *self, PyObject *args) {
    home *h;
    int is_wanted;
    if (!PyArg_ParseTuple(args, "O&p", to_home, &h, &is_wanted)) return NULL;
    h->wants_every_beacon = is_wanted;
    h->rests_until = 0;
    Py_RETURN_NONE;
}

static PyObject *py_write(PyObject *self, PyObject *args) {
    home *h;
    piece lines;
    if (!PyArg_ParseTuple(args, "O&O&", to_home, &h, to_piece, &lines)) return NULL;
    write_plain(&h->connection, lines.data, lines.size);
    Py_RETURN_NONE;
}

static PyObject *py_hang_up(PyObject *self, PyObject *seat) {
    home *h;
    if (!to_home(seat, &h)) return NULL;
    hang_up(&h->connection);
    Py_RETURN_NONE;
}

static PyObject *py_crash(PyObject *self, PyObject *seat) {
    home *h;
    if (!to_home(seat, &h)) return NULL;
    abandon(&h->connection);
    cut(&h->line);
    while (h->sessions.count) end_session(&h->sessions, h->sessions.all);
    Py_RETURN_NONE;
}

static PyObject *py_stall(PyObject *self, PyObject *args) {
    home *h;
    double until;
    if (!PyArg_ParseTuple(args, "O&d", to_home, &h, &until)) return NULL;
    stall_until(&h->line, until);
    Py_RETURN_NONE;
}

static PyObject *py_quiet_since(PyObject *self, PyObject *at) {
    double since = PyFloat_AsDouble(at);
    PyObject *quiet = PyErr_Occurred() ? NULL : PyList_New(0);
    for (int seat = 0; quiet && seat < seats; seat++)
        if (homes[seat].heard_at < since && homes[seat].rests_until < since)
            add_item(quiet, Py_BuildValue("id", seat, homes[seat].heard_at));
    return quiet;
}

/* Sessions */

static PyObject *py_add_session(PyObject *self, PyObject *args) {
    home *h;
    session s = {0};
    int is_calling;
    piece id, sending, receiving;
    if (!PyArg_ParseTuple(args, "O&ipO&O&O&", to_home, &h, &s.peer, &is_calling, to_piece, &id, to_piece, &sending,
                          to_piece, &receiving))
        return NULL;
    s.is_calling = is_calling;
    memcpy(s.id, id.data, sizeof s.id);
    memcpy(s.sending_key, sending.data, KEY_BYTES);
    memcpy(s.receiving_key, receiving.data, KEY_BYTES);
    add_session(&h->sessions, &s);
    Py_RETURN_NONE;
}

static PyObject *py_session_id(PyObject *self, PyObject *args) {
    home *h;
    int peer, is_calling;
    if (!PyArg_ParseTuple(args, "O&ip", to_home, &h, &peer, &is_calling)) return NULL;
    session *s = session_with(&h->sessions, peer, is_calling);
    return s ? PyBytes_FromStringAndSize((const char *)s->id, sizeof s->id) : Py_NewRef(Py_None);
}

static PyObject *py_end_session(PyObject *self, PyObject *args) {
    home *h;
    int peer, is_calling;
    if (!PyArg_ParseTuple(args, "O&ip", to_home, &h, &peer, &is_calling)) return NULL;
    session *s = session_with(&h->sessions, peer, is_calling);
    if (s) end_session(&h->sessions, s);
    Py_RETURN_NONE;
}

static u8 *publish(home *h, int peer, size_t size) {
    return add_publication(burst_for(&h->line, size), h->number, peer, size);
}

static PyObject *py_say(PyObject *self, PyObject *args) {
    home *h;
    int peer;
    piece packet;
    if (!PyArg_ParseTuple(args, "O&iO&", to_home, &h, &peer, to_piece, &packet)) return NULL;
    memcpy(publish(h, peer, packet.size), packet.data, packet.size);
    Py_RETURN_NONE;
}

static PyObject *py_send(PyObject *self, PyObject *args) {
    home *h;
    int peer;
    piece frame;
    if (!PyArg_ParseTuple(args, "O&iO&", to_home, &h, &peer, to_piece, &frame)) return NULL;
    session *s = session_with(&h->sessions, peer, true);
    if (!s) Py_RETURN_FALSE;
    for (size_t at = 0; at == 0 || at < frame.size; at += MOST_PIECE_BYTES) {
        bool is_last = frame.size - at <= MOST_PIECE_BYTES;
        size_t size = is_last ? frame.size - at : MOST_PIECE_BYTES;
        seal_part(s, publish(h, peer, size + PART_OVERHEAD_BYTES), (const u8 *)frame.data + at, size, at == 0, is_last);
    }
    Py_RETURN_TRUE;
}

/* Events */

static void report(PyObject *events, const home *h, int kind, int peer, const void *data, size_t size) {
    add_item(events, Py_BuildValue("niiy#", h - homes, kind, peer, data, size));
}

static void lose(PyObject *events, home *h, const void *why, size_t size) {
    report(events, h, LOST, 0, why, size);
    hang_up(&h->connection);
}

static void hear_packet(PyObject *events, home *h, int peer, u8 *packet, size_t size) {
    bool is_part = size >= PART_OVERHEAD_BYTES && packet[0] == 'P';
    session *s = is_part ? session_named(&h->sessions, peer, packet + 1) : NULL;
    if (!s) return report(events, h, PACKET, peer, packet, size);
    piece frame = open_part(s, packet, size);
    if (frame.size) report(events, h, FRAME, peer, frame.data, frame.size);
}

static void read_home(PyObject *events, home *h) {
    connection *c = &h->connection;
    bool was_open = c->phase == OPEN;
    const char *failure = read_some(c);
    if (failure) return lose(events, h, failure, strlen(failure));
    if (!was_open && c->phase == OPEN) report(events, h, OPENED, 0, "", 0);
    operation op;
    size_t at = 0, size;
    while (at < c->received.size && (size = read_operation(&op, c->received.data + at, c->received.size - at))) {
        at += size;
        if (op.kind == MESSAGE) hear_packet(events, h, op.sender, op.payload, op.size);
        if (op.kind == BEACON_MESSAGE && !h->wants_every_beacon)
            h->rests_until = h->heard_at + op.payload[op.size - 1]; /* its last byte is `rest_s` */
        if (op.kind == BEACON_MESSAGE && (h->wants_every_beacon || !session_with(&h->sessions, op.sender, true)))
            report(events, h, BEACON, op.sender, op.payload, op.size);
        if (op.kind == PING_LINE) write_plain(c, "PONG\r\n", strlen("PONG\r\n"));
        if (op.kind == PONG_LINE) report(events, h, PONG, 0, "", 0);
        if (op.kind == ERROR_LINE) return lose(events, h, op.payload, op.size);
    }
    drop_front(&c->received, at);
}

static PyObject *py_poll(PyObject *self, PyObject *longest) {
    double wait_s = fmin(PyFloat_AsDouble(longest), deliver_bursts());
    PyObject *events = PyErr_Occurred() ? NULL : PyList_New(0);
    if (!events) return NULL;
    struct epoll_event ready[SOCKETS_A_POLL];
    int count;
    Py_BEGIN_ALLOW_THREADS
    count = epoll_wait(poller, ready, SOCKETS_A_POLL, 0);
    if (count == 0 && wait_s > 0) {
        usleep(1000 * NAP_MS);
        count = epoll_wait(poller, ready, SOCKETS_A_POLL, fmax(1000 * wait_s - NAP_MS, 0));
    }
    Py_END_ALLOW_THREADS
    double now = now_s();
    for (int i = 0; i < count; i++) {
        home *h = ready[i].data.ptr;
        h->heard_at = now;
        if (ready[i].events & EPOLLOUT) send_unsent(&h->connection);
        if (ready[i].events & ~EPOLLOUT) read_home(events, h);
    }
    return events;
}

/* Bids */

static PyObject *py_keep_portable(PyObject *self, PyObject *is_wanted) {
    is_portable = PyObject_IsTrue(is_wanted);
    Py_RETURN_NONE;
}

static PyObject *py_bid(PyObject *self, PyObject *args) {
    int probes, each;
    piece on_falls, on_roots, draws, base, pass, context, name, entry, key, own_secret, seal_key, edges;
    unsigned long long host;
    PyObject *out, *into;
    Py_buffer bid_kw;
    if (!PyArg_ParseTuple(args, "(iiO&O&O&O&)(O&O&O&)O&O&O&O&O&KO!O!y*", &probes, &each, to_piece, &on_falls, to_piece,
                          &on_roots, to_piece, &draws, to_piece, &base, to_piece, &pass, to_piece, &context, to_piece,
                          &name, to_piece, &entry, to_piece, &key, to_piece, &own_secret, to_piece, &seal_key, to_piece,
                          &edges, &host, &PyList_Type, &out, &PyList_Type, &into, &bid_kw))
        return NULL;
    fixed_parts fixed = {shape_of(NULL, probes, each), on_falls.data, on_roots.data, draws.data, base.data};
    u8 proof[proof_bytes(&fixed.shape)], row[row_bytes(probes)], salt[SALT_BYTES];
    prove_openly(proof, row, &fixed, context.data, entry.data, key.data, bid_kw.buf);
    PyBuffer_Release(&bid_kw);
    write_salt(salt, row, probes, pass.data, own_secret, seal_key);
    add_seals(row, probes, pass.data, entry.data, seal_key, name, salt);
    for (int is_sender = 0; is_sender <= 1; is_sender++) {
        PyObject *neighbours = is_sender ? out : into;
        for (Py_ssize_t i = 0; i < PyList_GET_SIZE(neighbours); i++) {
            u64 other = PyLong_AsLong(PyList_GET_ITEM(neighbours, i));
            if (!add_mask(row, probes, context.data, edges, is_sender ? host << 24 | other : other << 24 | host, is_sender))
                return PyErr_Format(PyExc_KeyError, "no seed is shared with neighbour %d", (int)other);
        }
    }
    return Py_BuildValue("y#y#y#", proof, sizeof proof, salt, sizeof salt, row, sizeof row);
}

#define TAKING_ONE(name) {#name, py_##name, METH_O, NULL}
#define TAKING_SEVERAL(name) {#name, py_##name, METH_VARARGS, NULL}

static PyMethodDef functions[] = {
    TAKING_SEVERAL(start),       TAKING_SEVERAL(lay_line),   TAKING_SEVERAL(dial),        TAKING_SEVERAL(write),
    TAKING_ONE(hang_up),         TAKING_ONE(crash),          TAKING_SEVERAL(stall),       TAKING_ONE(quiet_since),
    TAKING_SEVERAL(add_session), TAKING_SEVERAL(session_id), TAKING_SEVERAL(end_session), TAKING_SEVERAL(say),
    TAKING_SEVERAL(send),        TAKING_ONE(poll),           TAKING_SEVERAL(bid),         TAKING_ONE(keep_portable),
    TAKING_SEVERAL(want_every_beacon),
    {0},
};

PyMODINIT_FUNC PyInit__native(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_native", .m_size = -1, .m_methods = functions};
    start_ciphers();
    PyObject *module = PyModule_Create(&definition);
    if (!module || PyModule_AddIntMacro(module, FRAME) || PyModule_AddIntMacro(module, PACKET) ||
        PyModule_AddIntMacro(module, BEACON) || PyModule_AddIntMacro(module, OPENED) ||
        PyModule_AddIntMacro(module, PONG) || PyModule_AddIntMacro(module, LOST))
        return NULL;
    return module;
}
