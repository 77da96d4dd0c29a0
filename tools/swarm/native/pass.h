/* One plan of one pass at one home. It says what the product's `DevicePass` says, and as soon. */
#pragma once
#include <sys/param.h>

#include "seeds.h"

typedef struct {
    edge edge;
    u32 neighbour;
    bool is_sent, is_to_a_child, hides;
} counted_edge;

typedef struct {
    u32 top, sent_in;
    bytes packed;
} branch;

struct home_pass {
    cell_plan *plan;
    cell *cell;
    int server, host, parent, children, branch_count, edge_count;
    double wait_s, proved_at;
    bool has_waited, had_the_last_call, has_summed, is_examined, has_evidence, has_left;
    u32 number, bid_sent_in, row_sent_in, sum_sent_in, evidence_sent_in; /* of a `HandIn` */
    bytes row;
    branch *branches; /* its children's */
    counted_edge edges[];
};

enum { NO_PARENT = -1 };

typedef struct {
    u32 heard;
    bool bid, row, own_branch, evidence, last_call;
    reader branches, keys, seeds;
} ask;

typedef struct {
    u8 proof[Z_AT + Z_BYTES * MOST_ROOTS], salt[SALT_BYTES];
    size_t proof_bytes;
} bid;

static int probes_of(const cell_plan *p) { return p->fixed[0].shape.probes; }

static void refuse(home *h, int server, int64_t plan, const char *reason) {
    writer w = begin_message(rules.in_a_pass, "Refusal", 2);
    write_int(&w, plan);
    write_word(&w, reason);
    send_draft(h, server, w);
}

/* What it works out. */

/* It is the same each time, so the few homes that are asked again need not make all keep theirs. */
static const bid *make_bid(home *h) {
    static bid made;
    home_pass *own = h->memory.pass;
    const cell_plan *p = own->plan;
    const keys *k = &h->keys;
    const fixed_parts *fixed = &p->fixed[k->member.scale > 1];
    int probes = probes_of(p);
    double bid_kw[probes];
    write_curve(bid_kw, probes, &p->ladder, p->rows + p->first_row[own->host], p->rows + p->first_row[own->host + 1],
                k->rating_kw);
    u8 *row = own->row.size ? own->row.data : grow(&own->row, row_bytes(probes));
    prove_openly(made.proof, row, fixed, p->digest, &k->member, k->proving_key, bid_kw);
    made.proof_bytes = proof_bytes(&fixed->shape);
    write_salt(made.salt, row, probes, p->pass_digest, k->proof_secret, k->seal_key);

    drawn_row hiding[SEALS + own->edge_count];
    list_seals(hiding, p->pass_digest, &k->member, k->seal_key, p->name, made.salt);
    const edge *edges[own->edge_count];
    for (int i = 0; i < own->edge_count; i++) edges[i] = &own->edges[i].edge;
    for (int i = 0; i < own->edge_count; i += HASH_LANES)
        list_masks(hiding + SEALS + i, edges + i, MIN(HASH_LANES, own->edge_count - i), p->digest);
    for (int i = 0; i < own->edge_count; i++) hiding[SEALS + i].is_taken_off = own->edges[i].is_sent;
    add_drawn(row, probes, hiding, SEALS + own->edge_count);
    return &made;
}

/* Returns where the hosts of a packed `Branch` start. */
static reader hosts_of(const branch *b) {
    reader r = b->packed.data;
    read_count(&r);
    read_bytes(&r);
    read_int(&r);
    return r;
}

/* Writes the `Branch` that sums its own row and its children's. */
static void write_own_branch(writer *w, const home *h, bool is_signed) {
    const home_pass *own = h->memory.pass;
    int count = 1;
    for (int i = 0; i < own->branch_count; i++) count += read_count(&(reader){hosts_of(&own->branches[i])});
    write_tag_and_count(w, "Branch", 4);
    write_int(w, own->plan->plan);
    piece hosts = {*w}, rows[own->branch_count];
    write_array(w, count);
    write_int(w, own->host);
    for (int i = 0; i < own->branch_count; i++) {
        reader r = hosts_of(&own->branches[i]);
        for (int left = read_count(&r); left; left--) write_int(w, read_int(&r));
        rows[i] = read_bytes(&r);
    }
    hosts.size = *w - (writer)hosts.data;
    write_bytes(w, own->row.data, own->row.size);
    u8 *sum = *w - own->row.size;
    for (int i = 0; i < own->branch_count; i++) add_row(sum, rows[i].data, probes_of(own->plan), false);
    if (!is_signed) return write_nil(w);

    u8 row_hash[HASH_BYTES], signature[SIGNATURE_BYTES];
    sha256(row_hash, PIECES({sum, own->row.size}));
    sign_openly(signature, h->keys.signing_key, h->keys.public_key,
                PIECES(rules.signature_context, {"hushgrid branch \x93\xc4\x20", 19}, {own->plan->digest, HASH_BYTES},
                       hosts, {"\xc4\x20", 2}, {row_hash, HASH_BYTES}));
    write_array(w, 2);
    write_bytes(w, signature, sizeof signature);
    write_bytes(w, h->certificate.data, h->certificate.size);
}

static void write_evidence(writer *w, const home_pass *own) {
    write_array(w, 2);
    write_map(w, own->edge_count);
    for (const counted_edge *e = own->edges; e < own->edges + own->edge_count; e++) {
        u8 mask[own->row.size];
        drawn_row drawn;
        list_masks(&drawn, &(const edge *){&e->edge}, 1, own->plan->digest);
        add_drawn(memset(mask, 0, sizeof mask), probes_of(own->plan), &drawn, 1);
        PyObject *commitment = checked(PyObject_CallFunction(rules.commit, "y#", mask, sizeof mask));
        write_int(w, e->edge.number);
        write_bytes(w, PyBytes_AS_STRING(commitment), PyBytes_GET_SIZE(commitment));
        Py_DECREF(commitment);
    }
    write_array(w, own->branch_count);
    for (int i = 0; i < own->branch_count; i++) write_packed(w, piece_of(own->branches[i].packed));
}

/* As `Masking.give_up`: it shows none if they are the last that hide it. */
static void write_given_up(writer *w, home_pass *own, reader neighbours, bool as_seeds) {
    int shown = 0, hiding = 0;
    for (counted_edge *e = own->edges; e < own->edges + own->edge_count; e++) {
        if (has_number(neighbours, e->neighbour)) shown++;
        else hiding += e->hides;
    }
    write_map(w, hiding ? shown : 0);
    for (counted_edge *e = own->edges; hiding && shown && e < own->edges + own->edge_count; e++) {
        if (!has_number(neighbours, e->neighbour)) continue;
        u8 key[KEY_BYTES];
        write_edge_key(key, &e->edge, own->plan->digest);
        write_int(w, e->edge.number);
        write_bytes(w, as_seeds ? e->edge.seed : key, KEY_BYTES);
        e->hides = false;
    }
}

/* What it says. */

static branch *branch_of(const home_pass *own, u32 top) {
    for (int i = 0; i < own->branch_count; i++)
        if (own->branches[i].top == top) return &own->branches[i];
    return NULL;
}

static bool lacks_a_branch(const home_pass *own, reader tops) {
    for (int left = tops ? read_count(&tops) : 0; left; left--) {
        int top = read_int(&tops);
        if (top != own->host && !branch_of(own, top)) return true;
    }
    return false;
}

/* What it has sent since the cell last heard it is on its way. */
static bool is_due(const home_pass *own, const ask *a, u32 *sent_in) {
    if (*sent_in > a->heard) return false;
    *sent_in = own->number;
    return true;
}

/* `made` is its bid, if it has that at hand. */
static void answer(home *h, ask a, const bid *made) {
    home_pass *own = h->memory.pass;
    if (own->has_left) return refuse(h, own->server, own->plan->plan, "left_the_pass");
    own->number++;
    if (!own->row.size) a = (ask){0};
    writer w = begin_message(rules.in_a_pass, "HandIn", 8);
    write_int(&w, own->plan->plan);
    write_int(&w, own->number);

    if (a.bid && is_due(own, &a, &own->bid_sent_in)) {
        made = made ?: make_bid(h);
        write_array(&w, 5);
        write_bytes(&w, "", 0); /* nobody is down */
        write_array(&w, 1);
        write_bytes(&w, made->proof, made->proof_bytes);
        write_array(&w, 0);
        write_bool(&w, false);
        write_bytes(&w, made->salt, SALT_BYTES);
    } else write_nil(&w);

    bool gives_row = (a.row || lacks_a_branch(own, a.branches)) && is_due(own, &a, &own->row_sent_in);
    if (gives_row) write_bytes(&w, own->row.data, own->row.size);
    else write_nil(&w);

    const branch *given[own->branch_count];
    int count = 0;
    for (branch *b = own->branches; b < own->branches + own->branch_count; b++)
        if (has_number(a.branches, b->top) && is_due(own, &a, &b->sent_in)) given[count++] = b;
    bool wants_sum = a.own_branch || has_number(a.branches, own->host);
    bool gives_sum = wants_sum && own->has_summed && is_due(own, &a, &own->sum_sent_in);
    write_array(&w, count + gives_sum);
    for (int i = 0; i < count; i++) write_packed(&w, piece_of(given[i]->packed));
    if (gives_sum) write_own_branch(&w, h, false);

    write_given_up(&w, own, a.keys, false);
    if (a.evidence && own->has_evidence && is_due(own, &a, &own->evidence_sent_in)) write_evidence(&w, own);
    else write_nil(&w);
    write_given_up(&w, own, a.seeds, true);
    send_draft(h, own->server, w);
}

/* What it does by itself. */

static home_pass *pass_for(const home *h, int64_t plan) {
    return h->memory.pass && h->memory.pass->plan->plan == plan ? h->memory.pass : NULL;
}

static void book_for_the_pass(agenda *a, home *h, double in_s, action *act) {
    book_timer(a, h, in_s, act, (piece){0})->about = h->memory.pass->plan->plan;
}

static void give_evidence(home *h, timer *t) {
    home_pass *own = pass_for(h, t->about);
    if (!own || own->has_left || own->has_evidence) return;
    own->has_evidence = true;
    answer(h, (ask){.evidence = true}, NULL);
}

static bool is_time_to_sum(const home_pass *own) {
    return own->branch_count == own->children || (own->has_waited && own->had_the_last_call);
}

static void sum_if_due(home *h, const bid *made) {
    home_pass *own = h->memory.pass;
    if (!own->row.size || own->has_summed || !is_time_to_sum(own)) return;
    own->has_summed = true;
    if (own->parent == NO_PARENT) {
        answer(h, (ask){.bid = true, .own_branch = true}, made); /* the bid, if it has yet to go */
    } else {
        writer w = begin_frame(rules.in_a_pass);
        write_own_branch(&w, h, true);
        send_draft(h, own->cell->host_numbers[own->parent], w);
    }
    if (own->is_examined) book_for_the_pass(&work, h, 0, give_evidence);
}

static void end_the_wait(home *h, timer *t) {
    home_pass *own = pass_for(h, t->about);
    if (!own) return;
    own->has_waited = true;
    sum_if_due(h, NULL);
}

static void prove(home *h) {
    home_pass *own = h->memory.pass;
    if (own->has_left || own->row.size) return;
    const bid *made = make_bid(h);
    if (own->parent != NO_PARENT || !is_time_to_sum(own)) answer(h, (ask){.bid = true}, made);
    if (!is_time_to_sum(own)) book_for_the_pass(&timers, h, own->wait_s, end_the_wait);
    sum_if_due(h, made);
}

static void prove_in_turn(home *h, timer *t) {
    if (pass_for(h, t->about)) prove(h);
}

static void leave(home_pass *own) {
    own->has_left = true;
    clear(&own->row);
    while (own->branch_count) clear(&own->branches[--own->branch_count].packed);
}

static void end_the_pass(home *h) {
    home_pass *own = h->memory.pass;
    if (!own) return;
    leave(own);
    let_go(own->plan);
    let_go(own->cell);
    free(own->branches);
    free(own);
    h->memory.pass = NULL;
}

/* What it hears. Each reader is at the first field of its message. */

static bool has_had_plan(const home *h, int64_t plan) {
    const bytes *plans = &h->memory.plans;
    for (size_t at = 0; at < plans->size; at += sizeof plan)
        if (!memcmp(plans->data + at, &plan, sizeof plan)) return true;
    return false;
}

static bool has_child(const home_pass *own, u32 host) {
    for (const counted_edge *e = own->edges; e < own->edges + own->edge_count; e++)
        if (e->is_to_a_child && e->neighbour == host) return true;
    return false;
}

/* It takes the signature on trust, since no server can tell. */
static void hear_branch(home *h, piece packed) {
    reader r = packed.data;
    read_count(&r);
    read_bytes(&r);
    home_pass *own = pass_for(h, read_int(&r));
    if (!own) return append(&h->memory.early_branches, packed.data, packed.size);
    reader hosts = read_packed(&r).data;
    read_count(&hosts);
    u32 top = read_int(&hosts);
    bool is_possible = has_child(own, top) && read_bytes(&r).size == row_bytes(probes_of(own->plan));
    if (!is_possible || own->has_summed || own->has_left || branch_of(own, top)) return;
    own->branches = own->branches ?: resized(NULL, own->children * sizeof(branch));
    branch *added = &own->branches[own->branch_count++];
    *added = (branch){top};
    append(&added->packed, packed.data, packed.size);
    sum_if_due(h, NULL);
}

static void hear_ask(home *h, int server, reader r) {
    int64_t plan = read_int(&r);
    home_pass *own = pass_for(h, plan);
    if (!own) return refuse(h, server, plan, has_had_plan(h, plan) ? "left_the_pass" : "not_begun");
    if (h->now >= own->proved_at) prove(h); /* it has waited only for other homes' work */
    ask a = {.heard = read_int(&r)};
    a.bid = read_bool(&r);
    a.row = read_bool(&r);
    a.branches = read_packed(&r).data;
    a.keys = read_packed(&r).data;
    a.evidence = read_bool(&r);
    a.seeds = read_packed(&r).data;
    a.last_call = read_bool(&r);
    int listed = read_count(&(reader){a.branches}) + read_count(&(reader){a.keys}) + read_count(&(reader){a.seeds});
    if (!a.last_call || a.heard || a.bid || a.row || a.evidence || listed) answer(h, a, NULL);
    if (a.evidence && !own->is_examined && own->has_summed) book_for_the_pass(&work, h, 0, give_evidence);
    own->had_the_last_call |= a.last_call;
    own->is_examined |= a.evidence;
    sum_if_due(h, NULL);
}

static void hear_out(home *h, reader r) {
    int64_t plan = read_int(&r);
    append(&h->memory.plans, &plan, sizeof plan);
    if (pass_for(h, plan)) leave(h->memory.pass);
}

/* Returns NULL if the role has an edge whose seed the home does not hold. */
static home_pass *take_role(const exchange *x, reader r) {
    read_count(&r);
    reader ends[2];
    ends[0] = read_packed(&r).data;
    ends[1] = read_packed(&r).data;
    int edges = read_count(&(reader){ends[0]}) + read_count(&(reader){ends[1]});
    home_pass *own = resized(NULL, sizeof *own + edges * sizeof(counted_edge));
    *own = (home_pass){.host = x->host, .parent = read_nil(&r) ? NO_PARENT : read_int(&r)};
    for (int way = 0; way < 2; way++) {
        for (int left = read_count(&ends[way]); left; left--) {
            u32 other = read_int(&ends[way]);
            const edge *e = held_edge(x, other, !way);
            if (!e) return free(own), NULL;
            bool hides = x->cell->has_homes[other] || x->cell->takes_any[x->host];
            own->edges[own->edge_count++] = (counted_edge){*e, other, .is_sent = !way, .hides = hides};
        }
    }
    own->children = read_count(&r);
    for (int left = own->children; left; left--) {
        u32 child = read_int(&r);
        read_packed(&r);
        for (int i = 0; i < edges; i++) own->edges[i].is_to_a_child |= own->edges[i].neighbour == child;
    }
    return own;
}

static bool has_any_bit(piece bitmap) {
    for (size_t i = 0; i < bitmap.size; i++)
        if (((const u8 *)bitmap.data)[i]) return true;
    return false;
}

/* Returns whether it has just done so. The reader is at the `Begin`'s role. */
static bool join(home *h, int server, cell_plan *p, const exchange *x, reader r) {
    if (has_had_plan(h, p->plan)) return false;
    reader role = read_nil(&r) ? NULL : read_packed(&r).data;
    bool is_barred = has_any_bit(read_bytes(&r));
    const char *reason = !x                                           ? "not_prepared"
                         : p->interval > next_interval(h)               ? "not_caught_up"
                         : p->interval < next_interval(h)               ? "replayed_announcement"
                         : !role || is_barred || !p->has_a_bid[x->host] ? "no_bids"
                                                                        : NULL;
    home_pass *own = reason ? NULL : take_role(x, role);
    if (!own) return refuse(h, server, p->plan, reason ?: "not_prepared"), false;
    end_the_pass(h);
    h->memory.pass = own;
    own->plan = held(p);
    own->cell = held(x->cell);
    own->server = server;
    own->wait_s = read_double(&r);
    append(&h->memory.plans, &p->plan, sizeof p->plan);
    own->proved_at = h->now + save_the_bid(h, p->interval, 0) + rules.proving_step_s;
    book_for_the_pass(&work, h, own->proved_at - h->now, prove_in_turn);

    bytes early = h->memory.early_branches;
    h->memory.early_branches = (bytes){0};
    for (reader each = early.data; each < early.data + early.size;) hear_branch(h, read_packed(&each));
    clear(&early);
    return true;
}
