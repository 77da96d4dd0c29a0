/* The time that a home's packets take to reach its broker, as in `hushgrid_testbed.field.line`.
 *
 * A line keeps its order. What a home publishes within a millisecond is one *burst*, and travels together. On a
 * thin line, each packet also waits for those before it to be sent. */
#pragma once
#include "agenda.h"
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
    double ends_at;
    bytes packets;
};

static agenda bursts;
static waits late_bursts;

/* Returns the bytes to which a packet of this size is to be added. */
static bytes *burst_for(line *l, size_t size, double now) {
    double sending_s = 8 * size / l->bits_s;
    if (l->newest && now <= l->newest->ends_at && !sending_s) return &l->newest->packets;
    l->sent_at = fmax(now, fmax(l->stalled_until, l->sent_at)) + sending_s;
    l->arrives_at = fmax(l->arrives_at, l->sent_at + l->delay_s + l->jitter_s * drand48());
    l->newest = resized(NULL, sizeof(burst));
    *l->newest = (burst){l, l->cuts, now + BURST_S, {0}};
    book(&bursts, l->arrives_at, l->newest);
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

/* Hands over at most so many of the bursts that have arrived, and returns whether there was any. */
static bool deliver_bursts(int most) {
    int count = 0;
    for (double now = now_s(); count < most && next_at(&bursts) <= now; count++) {
        booking due = take_next(&bursts);
        burst *b = due.thing;
        count_wait(late_bursts, now - due.at);
        if (b->cuts == b->line->cuts) write_plain(b->line->connection, b->packets.data, b->packets.size);
        if (b->line->newest == b) b->line->newest = NULL;
        clear(&b->packets);
        free(b);
    }
    return count;
}
