/* A home: its state, its clock, its disk, and how it sends a frame.
 *
 * Each home has its own `now`. That is when a home with a machine to itself would be doing what this one is: the
 * moment at which a packet reached its socket, or at which a timer fell due. Its answers count their way from
 * then. So the process's queue holds none up, until it is longer than the home's work and its line's delay. */
#pragma once
#include "line.h"
#include "nats.h"
#include "pack.h"
#include "sessions.h"
#include "shared.h"

enum { FRAME, PACKET, BEACON, OPENED, PONG, LOST, UNSENT };

/* As `keys.Keys.packed`. */
typedef struct {
    member member;
    double rating_kw;
    u8 proving_key[SCALAR_BYTES], proof_secret[KEY_BYTES], seal_key[KEY_BYTES];
    u8 signing_key[SCALAR_BYTES], public_key[KEY_BYTES];
} keys;

typedef struct {
    double saved_at; /* when it will have finished all that it has been given */
    double bid_saved_at, saving_s;
    int bid_saved_before; /* the interval after that of its newest bid, or zero */
} disk;

typedef struct {
    int interval, agreeing, unknown;
    bool is_made;
} price_check;

typedef struct exchange exchange;
typedef struct home_pass home_pass;

/* All that a crash wipes. */
typedef struct {
    u64 life; /* zero while it is down */
    bool has_told;
    disk disk;
    exchange *exchanges[2]; /* the newest first, since a late `Prepare` may be for an earlier one */
    int64_t ended_preparation;
    home_pass *pass;
    bytes plans; /* the numbers of those that it has joined or been put out of since the last record */
    bytes early_seeds, early_branches, early_ratio;
    bytes ratio_ways, ratio_way; /* for each pass since the last record, and for that record's */
    int64_t stalled_for;
    bool awaits_the_ratio, took_part;
    price_check check_to_tell, newest_check;
    double acted_at, answer_at;
    double last_commit_clock; /* which tells one `Commit` from another */
    bool answer_awaits_the_disk;
} memory;

typedef struct {
    connection connection; /* first, so that the poller's pointer is also the home's */
    line line;
    sessions sessions;
    double now, heard_at, rests_until;
    int number;
    bool wants_every_beacon, has_followed;
    double save_s, down_s, stall_s;
    cell *cell;
    excerpt *head;
    memory memory;
    struct {
        int interval, number;
        double gate_closed_at;
    } last_pass;
    piece certificate;
    keys keys;
} home;

static home *homes;
static const home *calling_python;
static bool has_called_python; /* which may have booked timers of its own */

static int seat_of(const home *h) { return h - homes; }
static int next_interval(const home *h) { return h->head ? h->head->interval + 1 : 0; }
static double wall(const home *h) { return h->now + wall_less_monotonic_s; }

/* The home may crash or hang up meanwhile. */
static void tell_python(const home *h, int kind, int peer, piece data) {
    const home *outer = calling_python;
    has_called_python = true;
    calling_python = h;
    Py_DECREF(checked(PyObject_CallFunction(rules.hear, "iiiy#", seat_of(h), kind, peer, data.data, data.size)));
    calling_python = outer;
}

/* Timers. One waits for the end of a stall, and is forgotten in a crash. */

typedef struct timer timer;
typedef void action(home *, timer *);

struct timer {
    action *act;
    home *home;
    u64 life;
    int kind, peer;
    int64_t about;
    double wait_s;
    size_t size;
    u8 data[];
};

static agenda timers, work; /* work gives way to all else, or an echo would queue behind a thousand proofs */

static timer *book_timer(agenda *a, home *h, double in_s, action *act, piece data) {
    timer *t = resized(NULL, sizeof *t + data.size);
    *t = (timer){act, h, h->memory.life, .size = data.size};
    if (data.size) memcpy(t->data, data.data, data.size);
    book(a, h->now + in_s, t);
    return t;
}

static timer *later(home *h, double in_s, action *act) { return book_timer(&timers, h, in_s, act, (piece){0}); }

/* Runs at most so many of those that are due, and returns whether there was any. */
static bool run_timers(agenda *a, int most) {
    int count = 0;
    for (double now = now_s(); count < most && next_at(a) <= now; count++) {
        booking due = take_next(a);
        timer *t = due.thing;
        home *h = t->home;
        if (t->life == h->memory.life && h->line.stalled_until > due.at) {
            book(a, h->line.stalled_until, t);
            continue;
        }
        if (t->life == h->memory.life) {
            h->now = fmax(h->now, due.at);
            t->act(h, t);
        }
        free(t);
    }
    return count;
}

/* The disk. */

static bool has_a_slow_disk(const home *h) { return h->memory.disk.saving_s > rules.prompt_s; }

static void save(home *h) { h->memory.disk.saved_at = fmax(h->now, h->memory.disk.saved_at) + h->save_s; }

/* It takes one sync an interval, which began so long ago. Returns the seconds until that is done. */
static double save_the_bid(home *h, int interval, double ago_s) {
    disk *d = &h->memory.disk;
    if (d->bid_saved_before != interval + 1) {
        d->bid_saved_at = d->saved_at = fmax(h->now - ago_s, d->saved_at) + h->save_s;
        d->bid_saved_before = interval + 1;
        d->saving_s = d->saved_at - h->now + ago_s;
    }
    return fmax(0, d->bid_saved_at - h->now);
}

static double until_saved_s(const home *h) { return fmax(0, h->memory.disk.saved_at - h->now); }

/* Sending, with the faults of `hushgrid_testbed.field.frame_faults`. */

static u8 *publish(home *h, int peer, size_t size) {
    return add_publication(burst_for(&h->line, size, h->now), h->number, peer, size);
}

static void seal_frame(home *h, session *s, piece frame) {
    for (size_t at = 0; at == 0 || at < frame.size; at += MOST_PIECE_BYTES) {
        bool is_last = frame.size - at <= MOST_PIECE_BYTES;
        size_t size = is_last ? frame.size - at : MOST_PIECE_BYTES;
        u8 *part = publish(h, s->peer, size + PART_OVERHEAD_BYTES);
        seal_part(s, part, (const u8 *)frame.data + at, size, at == 0, is_last);
    }
}

static void pass_on(home *h, int peer, piece frame) {
    session *s = session_with(&h->sessions, peer, true);
    if (s) seal_frame(h, s, frame);
    else tell_python(h, UNSENT, peer, frame);
}

static void let_frame_go(home *h, timer *t) {
    session *s = session_with(&h->sessions, t->peer, true);
    if (s && s->to_be_overtaken == t) s->to_be_overtaken = NULL;
    if (t->size) pass_on(h, t->peer, (piece){t->data, t->size});
    t->size = 0;
}

static timer *hold_frame(home *h, int peer, piece frame, double for_s) {
    timer *t = book_timer(&timers, h, for_s, let_frame_go, frame);
    t->peer = peer;
    return t;
}

static bool befalls(double chance) { return chance && drand48() < chance; }

static void send_frame(home *h, int peer, piece frame) {
    bool to_neighbour = peer >= 0;
    rules.bytes_sent[seat_of(h)] += frame.size;
    rules.frames_sent[seat_of(h)]++;
    if (befalls(to_neighbour ? rules.loss : rules.control_loss)) return;
    if (befalls(to_neighbour ? rules.duplicate : rules.control_duplicate)) pass_on(h, peer, frame);
    if (befalls(rules.late)) return (void)hold_frame(h, peer, frame, rules.late_s);
    session *s = session_with(&h->sessions, peer, true);
    if (!s) return pass_on(h, peer, frame);
    if (to_neighbour && !s->to_be_overtaken && befalls(rules.reorder))
        return (void)(s->to_be_overtaken = hold_frame(h, peer, frame, rules.overtake_within_s));
    seal_frame(h, s, frame);
    if (s->to_be_overtaken) let_frame_go(h, s->to_be_overtaken);
}

/* One frame is written at a time, here. Only the pages that are used take memory. */
static u8 draft[1 << 24];

static writer begin_frame(int protocol) {
    writer w = draft;
    write_array(&w, 2);
    write_int(&w, protocol);
    return w;
}

static writer begin_message(int protocol, const char *tag, int fields) {
    writer w = begin_frame(protocol);
    write_tag_and_count(&w, tag, fields);
    return w;
}

static void send_draft(home *h, int peer, writer end) { send_frame(h, peer, (piece){draft, end - draft}); }
