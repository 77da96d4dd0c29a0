/* A home's part in a preparation, as in the product's `SeedExchange`. */
#pragma once
#include "home.h"

enum { SEEDS_HASH_BYTES = 24 };

typedef struct {
    edge edge;
    bool is_sent, is_held;
    u32 neighbour;
} drawn_edge;

struct exchange {
    int64_t preparation, number;
    cell *cell;
    int server, host, asks, lacking, edge_count;
    double cells_clock_s; /* what the last `Prepare` said, less the home's clock when it came */
    drawn_edge edges[];
};

typedef struct {
    int64_t preparation;
    int sender;
    u8 seed[KEY_BYTES];
} early_seed;

static u64 random_bits(void) { return (u64)mrand48() << 32 ^ (u32)mrand48(); }

static void end_exchange(exchange **x) {
    if (*x) let_go((*x)->cell);
    free(*x);
    *x = NULL;
}

static exchange *exchange_for(const home *h, int64_t preparation) {
    exchange *const *x = h->memory.exchanges;
    return x[0] && x[0]->preparation == preparation ? x[0] : x[1] && x[1]->preparation == preparation ? x[1] : NULL;
}

static exchange *exchange_numbered(const home *h, int64_t number) {
    exchange *const *x = h->memory.exchanges;
    return x[0] && x[0]->number == number ? x[0] : x[1] && x[1]->number == number ? x[1] : NULL;
}

/* Returns NULL unless it holds that edge's seed. */
static const edge *held_edge(const exchange *x, u32 neighbour, bool is_sent) {
    for (const drawn_edge *e = x->edges; e < x->edges + x->edge_count; e++)
        if (e->neighbour == neighbour && e->is_sent == is_sent) return e->is_held ? &e->edge : NULL;
    return NULL;
}

static void send_seed(home *h, const exchange *x, const drawn_edge *e) {
    writer w = begin_message(rules.in_a_pass, "Seed", 2);
    write_int(&w, x->preparation);
    write_bytes(&w, e->edge.seed, KEY_BYTES);
    send_draft(h, x->cell->host_numbers[e->neighbour], w);
}

static void report(home *h, const exchange *x) {
    writer w = begin_message(rules.in_a_pass, "Ready", 6);
    write_int(&w, x->preparation);
    write_int(&w, x->number);
    for (int is_sent = 1; is_sent >= 0; is_sent--) {
        int count = 0;
        for (int i = 0; i < x->edge_count; i++) count += x->edges[i].is_held && x->edges[i].is_sent == is_sent;
        write_map(&w, count);
        for (const drawn_edge *e = x->edges; e < x->edges + x->edge_count; e++) {
            if (!e->is_held || e->is_sent != is_sent) continue;
            u8 hash[HASH_BYTES];
            sha256(hash, PIECES({"hushgrid seed", 13}, {e->edge.seed, KEY_BYTES}));
            write_int(&w, e->neighbour);
            write_bytes(&w, hash, SEEDS_HASH_BYTES);
        }
    }
    write_double(&w, fmax(0, h->now + x->cells_clock_s));
    write_double(&w, h->memory.disk.saving_s);
    send_draft(h, x->server, w);
}

/* Only a neighbour's first seed counts. */
static void take_seed(home *h, exchange *x, int sender, const u8 *seed) {
    for (drawn_edge *e = x->edges; e < x->edges + x->edge_count; e++) {
        if (e->is_held || x->cell->host_numbers[e->neighbour] != sender) continue;
        memcpy(e->edge.seed, seed, KEY_BYTES);
        e->is_held = true;
        if (!--x->lacking && x->asks) report(h, x);
    }
}

static void hear_seed(home *h, int sender, reader r) {
    early_seed early = {read_int(&r), sender};
    piece seed = read_bytes(&r);
    if (seed.size != KEY_BYTES) return;
    exchange *x = exchange_for(h, early.preparation);
    if (x) return take_seed(h, x, sender, seed.data);
    memcpy(early.seed, seed.data, KEY_BYTES);
    append(&h->memory.early_seeds, &early, sizeof early);
}

static int host_in(const cell *c, int number) {
    int low = 0;
    for (int high = c->hosts - 1; low < high;) {
        int middle = (low + high) / 2;
        if (c->host_numbers[middle] < number) low = middle + 1;
        else high = middle;
    }
    return low;
}

/* It sends its new seeds at once. On the other edges it goes on from those of `last`. */
static exchange *begin_exchange(home *h, int server, int64_t preparation, const graph *g, const exchange *last,
                                reader fresh) {
    int host = host_in(g->cell, h->number), count = g->first_end[host + 1] - g->first_end[host];
    exchange *x = resized(NULL, sizeof *x + count * sizeof(drawn_edge));
    *x = (exchange){preparation, random_bits() >> 1, held(g->cell), server, host, .edge_count = count};
    u8 words[64], *words_end = WRITE_TEXT(write_number(WRITE_TEXT(words, "hushgrid next seed "), preparation), " ");
    for (int i = 0; i < count; i++) {
        edge_end end = g->ends[g->first_end[host] + i];
        u64 number = end.is_sent ? (u64)host << 24 | end.neighbour : (u64)end.neighbour << 24 | host;
        const edge *old =
            last && !has_number(fresh, end.neighbour) ? held_edge(last, end.neighbour, end.is_sent) : NULL;
        drawn_edge *e = &x->edges[i];
        *e = (drawn_edge){{number, end.layer}, end.is_sent, old || end.is_sent, end.neighbour};
        x->lacking += !e->is_held;
        if (old) {
            sha256(e->edge.seed, PIECES({words, words_end - words}, {old->seed, KEY_BYTES}));
        } else if (end.is_sent) {
            memcpy(e->edge.seed, (u64[]){random_bits(), random_bits(), random_bits(), random_bits()}, KEY_BYTES);
            send_seed(h, x, e);
        }
    }
    bytes *early = &h->memory.early_seeds;
    for (const early_seed *each = (early_seed *)early->data; (u8 *)each < early->data + early->size; each++)
        if (each->preparation == preparation) take_seed(h, x, each->sender, each->seed);
    clear(early);
    return x;
}

/* It waits for all its seeds only until it is asked again. */
static void hear_prepare(home *h, int server, reader r, reader end) {
    memory *m = &h->memory;
    int64_t preparation = read_int(&r);
    int version = read_int(&r);
    piece stepped_over = read_packed(&r);
    double asked_at = read_double(&r);
    reader lacking = read_packed(&r).data;
    exchange *x = exchange_for(h, preparation);
    if (!x) {
        if (preparation == m->ended_preparation || version > h->cell->version) return;
        PyObject *handle = checked(PyObject_CallFunction(h->cell->graph, "iiy#", next_interval(h), version,
                                                         stepped_over.data, stepped_over.size));
        if (handle == Py_None) return Py_DECREF(handle);
        exchange *last = r < end && !read_nil(&r) ? exchange_for(h, read_int(&r)) : NULL;
        x = begin_exchange(h, server, preparation, view_of(handle), last, last ? r : NULL);
        Py_DECREF(handle);
        if (last || m->exchanges[1]) m->ended_preparation = (last ?: m->exchanges[1])->preparation;
        if (last == m->exchanges[0]) end_exchange(&m->exchanges[0]);
        end_exchange(&m->exchanges[1]);
        m->exchanges[1] = m->exchanges[0];
        m->exchanges[0] = x;
    }
    x->asks++;
    x->cells_clock_s = asked_at - h->now;
    for (const drawn_edge *e = x->edges; e < x->edges + x->edge_count; e++)
        if (e->is_sent && has_number(lacking, e->neighbour)) send_seed(h, x, e);
    if (x->asks > 1 || !x->lacking) report(h, x);
}
