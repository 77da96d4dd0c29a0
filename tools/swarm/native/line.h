/* The time that a home's packets take to reach its broker, as in `hushgrid_testbed.field.line`.
 *
 * A line keeps its order. What a home publishes within a millisecond is one *burst*, and travels together. On a
 * thin line, each packet also waits for those before it to be sent. */
#pragma once
#include <math.h>
#include <time.h>

#include "connection.h"

#define BURST_S 0.001

typedef struct burst burst;

typedef struct {
    connection *connection;
    double delay_s, jitter_s, bits_s;
    double stalled_until;
    double sent_at, arrives_at; /* when the last byte so far will have left the home, and will have come */
    burst *newest;              /* until it arrives */
    u32 cuts;
} line;

struct burst {
    line *line;
    u32 cuts; /* its line's, when it was sent */
    double ends_at, arrives_at;
    bytes packets;
};

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* The bursts of all lines, in a heap by their arrival. */
static burst **under_way;
static size_t bursts, room_for_bursts;

static void push_burst(burst *b) {
    if (bursts == room_for_bursts) under_way = resized(under_way, (room_for_bursts += bursts + 1024) * sizeof b);
    size_t at = bursts++;
    for (; at && b->arrives_at < under_way[(at - 1) / 2]->arrives_at; at = (at - 1) / 2)
        under_way[at] = under_way[(at - 1) / 2];
    under_way[at] = b;
}

static burst *pop_burst(void) {
    burst *first = under_way[0], *last = under_way[--bursts];
    size_t at = 0;
    for (size_t child; (child = 2 * at + 1) < bursts; at = child) {
        child += child + 1 < bursts && under_way[child + 1]->arrives_at < under_way[child]->arrives_at;
        if (last->arrives_at <= under_way[child]->arrives_at) break;
        under_way[at] = under_way[child];
    }
    under_way[at] = last;
    return first;
}

/* Returns the bytes to which a packet of this size is to be added. */
static bytes *burst_for(line *l, size_t size) {
    double now = now_s(), sending_s = 8 * size / l->bits_s;
    if (l->newest && now <= l->newest->ends_at && !sending_s) return &l->newest->packets;
    l->sent_at = fmax(now, fmax(l->stalled_until, l->sent_at)) + sending_s;
    l->arrives_at = fmax(nextafter(l->arrives_at, INFINITY), l->sent_at + l->delay_s + l->jitter_s * drand48());
    l->newest = resized(NULL, sizeof(burst));
    *l->newest = (burst){l, l->cuts, now + BURST_S, l->arrives_at, {0}};
    push_burst(l->newest);
    return &l->newest->packets;
}

static void stall_until(line *l, double at) {
    l->stalled_until = at;
    l->newest = NULL;
}

/* What is under way is lost. */
static void cut(line *l) {
    l->cuts++;
    l->sent_at = l->arrives_at = 0;
    stall_until(l, 0);
}

/* Hands over the bursts that have arrived, and returns the seconds until the next one does. */
static double deliver_bursts(void) {
    for (double now = now_s(); bursts && under_way[0]->arrives_at <= now;) {
        burst *b = pop_burst();
        if (b->cuts == b->line->cuts) write_plain(b->line->connection, b->packets.data, b->packets.size);
        if (b->line->newest == b) b->line->newest = NULL;
        clear(&b->packets);
        free(b);
    }
    return bursts ? under_way[0]->arrives_at - now_s() : INFINITY;
}
