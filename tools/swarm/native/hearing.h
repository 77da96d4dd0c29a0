/* From a home's socket to its answers. The frames that each interval brings are answered here, and the rest by
 * `home.py`. */
#pragma once
#include "record.h"

static waits unread_packets;

static void hear_begin(home *h, int server, reader r) {
    memory *m = &h->memory;
    u64 life = m->life;
    int64_t number = read_int(&r);
    piece announce = read_packed(&r);
    const exchange *x = exchange_numbered(h, read_int(&r));
    PyObject *look_up = (x ? x->cell : h->cell)->plan;
    cell_plan *p = view_of(PyObject_CallFunction(look_up, "Ly#", (long long)number, announce.data, announce.size));
    if (m->life != life) return let_go(p); /* it has crashed as its interval opened */
    if (h->stall_s && m->stalled_for != number) {
        m->stalled_for = number;
        stall_until(&h->line, fmax(h->now, h->line.stalled_until) + h->stall_s);
    }
    if (rules.has_a_period && has_a_slow_disk(h)) /* its own clock has closed the gate */
        save_the_bid(h, p->interval, fmax(0, wall(h) - p->gate_closed_at));
    if (join(h, server, p, x, r)) {
        h->last_pass = (typeof(h->last_pass)){p->interval, p->number, p->gate_closed_at};
        expect_a_ratio(h);
    }
    let_go(p);
}

static void hear_that_the_gate_has_closed(home *h, reader r) {
    if (has_a_slow_disk(h) && read_int(&r) == next_interval(h)) save_the_bid(h, next_interval(h), 0);
}

static void hear_frame(home *h, int peer, piece frame) {
    reader r = frame.data;
    piece tag = read_tag(&r);
    size_t start_bytes = 2; /* of the array, and of the protocol's number */
    if (peer >= 0) {
        if (IS_TEXT(tag, "Branch"))
            return hear_branch(h, (piece){(u8 *)frame.data + start_bytes, frame.size - start_bytes});
        if (IS_TEXT(tag, "Seed")) return hear_seed(h, peer, r);
        if (IS_TEXT(tag, "Ratio")) return hear_ratio(h, frame);
    } else {
        if (IS_TEXT(tag, "Echo") || IS_TEXT(tag, "Ping")) return send_frame(h, peer, frame);
        if (IS_TEXT(tag, "Prepare")) return hear_prepare(h, peer, r, (reader)frame.data + frame.size);
        if (IS_TEXT(tag, "Begin")) return hear_begin(h, peer, r);
        if (IS_TEXT(tag, "Ask")) return hear_ask(h, peer, r);
        if (IS_TEXT(tag, "Commit")) return hear_commit(h, peer, r);
        if (IS_TEXT(tag, "Committed")) return hear_notice(h, peer, r);
        if (IS_TEXT(tag, "Out")) return hear_out(h, r);
        if (IS_TEXT(tag, "GateClosed")) return hear_that_the_gate_has_closed(h, r);
    }
    tell_python(h, FRAME, peer, frame);
}

static void hear_now(home *h, int kind, int peer, piece data) {
    if (kind == FRAME) hear_frame(h, peer, data);
    else tell_python(h, kind, peer, data);
}

static void hear_late(home *h, timer *t) { hear_now(h, t->kind, t->peer, (piece){t->data, t->size}); }

static void hear(home *h, int kind, int peer, piece data) {
    if (!h->down_s && !h->stall_s) return hear_now(h, kind, peer, data);
    timer *t = book_timer(&timers, h, h->down_s, hear_late, data);
    t->kind = kind;
    t->peer = peer;
}

static void hear_packet(home *h, int peer, u8 *packet, size_t size) {
    bool is_part = size >= PART_OVERHEAD_BYTES && packet[0] == 'P';
    session *s = is_part ? session_named(&h->sessions, peer, packet + 1) : NULL;
    if (!s) return hear(h, PACKET, peer, (piece){packet, size});
    bytes whole = {0};
    piece frame = open_part(s, packet, size, &whole);
    if (frame.size) hear(h, FRAME, peer, frame);
    clear(&whole);
}

static void hear_beacon(home *h, const operation *op) {
    if (!h->wants_every_beacon) h->rests_until = h->heard_at + op->payload[op->size - 1]; /* that is its `rest_s` */
    if (h->wants_every_beacon || !session_with(&h->sessions, op->sender, true))
        hear(h, BEACON, op->sender, (piece){op->payload, op->size});
}

static void lose(home *h, piece why) {
    hang_up(&h->connection);
    tell_python(h, LOST, 0, why);
}

static void read_home(home *h, double now) {
    connection *c = &h->connection;
    bool was_open = c->phase == OPEN;
    double came_at = now;
    const char *failure = read_some(c, &came_at);
    h->now = fmax(h->now, came_at + rules.answering_s);
    if (failure) return lose(h, (piece){failure, strlen(failure)});
    if (!was_open) return c->phase == OPEN ? tell_python(h, OPENED, 0, (piece){"", 0}) : (void)0;

    bytes received = c->received; /* the home's own answers may end the connection */
    c->received = (bytes){0};
    operation op;
    size_t at = 0, size;
    while (c->phase == OPEN && at < received.size &&
           (size = read_operation(&op, received.data + at, received.size - at))) {
        at += size;
        if (op.kind == MESSAGE) {
            count_wait(unread_packets, now - came_at);
            hear_packet(h, op.sender, op.payload, op.size);
        }
        if (op.kind == BEACON_MESSAGE) hear_beacon(h, &op);
        if (op.kind == PING_LINE) write_plain(c, "PONG\r\n", strlen("PONG\r\n"));
        if (op.kind == PONG_LINE) tell_python(h, PONG, 0, (piece){"", 0});
        if (op.kind == ERROR_LINE) lose(h, (piece){op.payload, op.size});
    }
    drop_front(&received, c->phase == OPEN ? at : received.size);
    c->received = received;
}

static void crash(home *h) {
    memory *m = &h->memory;
    abandon(&h->connection);
    cut(&h->line);
    while (h->sessions.count) end_session(&h->sessions, h->sessions.all);
    end_the_pass(h);
    end_exchange(&m->exchanges[0]);
    end_exchange(&m->exchanges[1]);
    bytes *runs[] = {&m->plans, &m->early_seeds, &m->early_branches, &m->early_ratio, &m->ratio_ways, &m->ratio_way};
    for (size_t i = 0; i < sizeof runs / sizeof *runs; i++) clear(runs[i]);
    *m = (memory){0};
}
