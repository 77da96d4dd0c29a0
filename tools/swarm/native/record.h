/* How a home follows a record, says so, and gets the ratio and passes it on, as `Device` and `OwnRatio` do. */
#pragma once
#include "pass.h"

enum { RECEIPT_BYTES = 8, MOST_PASSED_TO = 3 };

/* Whom a home would give the ratio of a pass. */
typedef struct {
    int64_t pass_id;
    int count, peers[MOST_PASSED_TO];
} ratio_way;

static void expect_a_ratio(home *h) {
    const home_pass *own = h->memory.pass;
    ratio_way way = {own->plan->pass_id};
    for (int i = 0; i < own->edge_count && i < rules.ratio_passed_to && i < MOST_PASSED_TO; i++)
        if (own->edges[i].is_sent) way.peers[way.count++] = own->cell->host_numbers[own->edges[i].neighbour];
    append(&h->memory.ratio_ways, &way, sizeof way);
}

/* That of the pass's newest plan. */
static const ratio_way *way_of(const home *h, int64_t pass_id) {
    const ratio_way *first = (ratio_way *)h->memory.ratio_ways.data;
    for (int i = h->memory.ratio_ways.size / sizeof *first - 1; i >= 0; i--)
        if (first[i].pass_id == pass_id) return &first[i];
    return NULL;
}

static void hear_ratio(home *h, piece frame) {
    memory *m = &h->memory;
    reader r = frame.data;
    read_tag(&r);
    int64_t pass_id = read_int(&r);
    piece mass = read_bytes(&r);
    if (way_of(h, pass_id)) {
        clear(&m->early_ratio);
        return append(&m->early_ratio, frame.data, frame.size);
    }
    if (!m->awaits_the_ratio || h->head->pass_id != pass_id) return;
    double price = as_number(PyObject_CallFunction(h->cell->own_price, "iy#", h->head->interval, mass.data, mass.size));
    if (isnan(price)) return;
    m->awaits_the_ratio = false;
    m->newest_check = (price_check){h->head->interval, m->took_part, 0, true};
    const ratio_way *way = (ratio_way *)m->ratio_way.data;
    for (int i = 0; i < way->count; i++) send_frame(h, way->peers[i], frame);
    if (!has_a_slow_disk(h)) save(h); /* or the price rides with a later save */
    if (m->took_part) h->head->own_price[seat_of(h)] = price;
}

static void ask_for_the_masses(home *h, timer *t);

static void book_the_ask(home *h, int server, double in_s, double then_s) {
    timer *t = later(h, in_s, ask_for_the_masses);
    t->peer = server;
    t->about = h->head->interval;
    t->wait_s = then_s;
}

static void ask_for_the_masses(home *h, timer *t) {
    if (!h->memory.awaits_the_ratio || h->head->interval != t->about) return;
    writer w = begin_message(rules.in_a_pass, "AskMasses", 1);
    write_int(&w, h->head->pass_id);
    send_draft(h, t->peer, w);
    book_the_ask(h, t->peer, t->wait_s, fmin(rules.resend_growth * t->wait_s, rules.longest_resend_s));
}

static void await_the_ratio(home *h, int server) {
    memory *m = &h->memory;
    const ratio_way *way = way_of(h, h->head->pass_id);
    clear(&m->ratio_way);
    if ((m->awaits_the_ratio = way)) append(&m->ratio_way, way, sizeof *way);
    clear(&m->ratio_ways);
    if (m->early_ratio.size) hear_ratio(h, piece_of(m->early_ratio));
    clear(&m->early_ratio);
    if (m->awaits_the_ratio) book_the_ask(h, server, h->cell->ratio_within_s, rules.ask_masses_again_s);
}

/* They are runs: the first agent of each, and then the number after its last. */
static bool is_a_participant(const home *h, const excerpt *record) {
    const int64_t *bounds = record->participants.data;
    size_t passed = 0;
    while (passed < record->participants.size / sizeof *bounds && bounds[passed] <= h->number) passed++;
    return passed % 2;
}

static void act(home *h, int server, excerpt *record, bool is_newest) {
    memory *m = &h->memory;
    int seat = seat_of(h);
    if (m->awaits_the_ratio) m->newest_check = (price_check){h->head->interval, 0, m->took_part, true};
    m->check_to_tell = m->newest_check;
    h->now += rules.acting_s;
    m->took_part = is_a_participant(h, record);
    record->has_had_it[seat] = true;
    record->has_followed[seat] = m->took_part && wall(h) < record->fresh_until;
    record->acted_at[seat] = is_newest ? wall(h) : NAN;
    rules.next_interval[seat] = record->interval + 1;
    REPLACE(h->head, record);
    h->has_followed = record->has_followed[seat] && is_newest;
    m->has_told |= is_newest;
    if (is_newest) m->acted_at = h->now;
    save(h);
    end_the_pass(h);
    clear(&m->plans);
    clear(&m->early_branches);
    await_the_ratio(h, server);
}

/* Writes an `Acted`. Its later fields are left to their defaults. */
static writer write_standing(const home *h, int server) {
    const memory *m = &h->memory;
    writer w = begin_message(rules.outer, "Acted", 16);
    write_int(&w, m->life);
    write_double(&w, h->now);
    write_double(&w, wall(h));
    write_double(&w, wall(h));
    write_int(&w, h->cell->version);
    write_int(&w, next_interval(h));
    write_bytes(&w, &h->number, h->has_followed ? 0 : sizeof h->number);
    write_int(&w, 0);
    write_nil(&w);
    if (m->check_to_tell.is_made) {
        write_array(&w, 3);
        write_int(&w, m->check_to_tell.interval);
        write_int(&w, m->check_to_tell.agreeing);
        write_int(&w, m->check_to_tell.unknown);
    } else write_nil(&w);
    write_int(&w, 0);
    write_bool(&w, false);
    write_bytes(&w, rules.sealed_setpoints.data, m->has_told ? rules.sealed_setpoints.size : 0);
    if (m->has_told) memcpy(w - rules.sealed_setpoints.size, (u64[]){m->life + next_interval(h)}, sizeof(u64));

    u8 receipt[RECEIPT_BYTES], said[128];
    bool has_a_receipt = h->has_followed && is_a_concentrator(server);
    if (has_a_receipt) {
        u8 *end = mempcpy(WRITE_TEXT(write_number(said, h->number), " "), h->head->hash.data, h->head->hash.size);
        blake2s(receipt, RECEIPT_BYTES, h->keys.seal_key, "receipt1", (piece){said, end - said});
    }
    write_bytes(&w, receipt, has_a_receipt ? RECEIPT_BYTES : 0);
    write_nil(&w);
    write_double(&w, m->has_told ? h->now - m->acted_at : 0);
    return w;
}

static void send_standing(home *h, timer *t) {
    h->memory.answer_awaits_the_disk = false;
    send_draft(h, t->peer, write_standing(h, t->peer));
}

/* Repeats that come while the disk is busy get one answer. */
static void acknowledge(home *h, timer *t) {
    memory *m = &h->memory;
    if (h->now < m->answer_at) return;
    m->answer_at = INFINITY;
    if (!m->answer_awaits_the_disk) later(h, until_saved_s(h), send_standing)->peer = t->peer;
    m->answer_awaits_the_disk = true;
}

static void hear_commit(home *h, int server, reader r) {
    memory *m = &h->memory;
    u64 life = m->life;
    reader records = read_packed(&r).data;
    bool is_newest = read_bool(&r), is_for_this_life = (u64)read_int(&r) == life;
    double clock = read_double(&r);
    if (clock == m->last_commit_clock) return;
    m->last_commit_clock = clock;
    read_packed(&r);
    bool may_pass_over = read_bool(&r) || !h->head; /* as in `Chain.follow` */
    read_packed(&r);
    double quiet_s = is_for_this_life ? read_double(&r) : 0;
    for (int left = read_count(&records); left && m->life == life; left--) {
        piece body = read_bytes(&records);
        excerpt *record = view_of(PyObject_CallFunction(h->cell->excerpt, "y#", body.data, body.size));
        int skipped = record->interval - next_interval(h);
        if (skipped > 0 && !may_pass_over) quiet_s = 0; /* it says at once where it stands */
        else if (m->life == life && is_for_this_life && skipped >= 0) {
            act(h, server, record, is_newest && left == 1);
            may_pass_over = false;
        }
        let_go(record);
    }
    if (m->life != life) return; /* it has crashed just before the record came */
    m->answer_at = h->now + quiet_s;
    later(h, quiet_s, acknowledge)->peer = server;
}

static void hear_notice(home *h, int server, reader r) {
    int interval = read_int(&r);
    for (int i = 0; interval >= next_interval(h) && i < rules.asks_a_notice; i++) {
        writer w = begin_message(rules.outer, "AskRecord", 1);
        write_int(&w, interval);
        send_draft(h, server, w);
    }
}
