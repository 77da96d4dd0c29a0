/* Things that are due at a time, in a heap. Those for the same time keep their order. */
#pragma once
#include <math.h>
#include <time.h>

#include "bytes.h"

typedef struct {
    double at;
    u64 serial;
    void *thing;
} booking;

typedef struct {
    booking *heap;
    size_t count, room;
    u64 serial;
} agenda;

static double seconds_by(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static double now_s(void) { return seconds_by(CLOCK_MONOTONIC); }

static double wall_less_monotonic_s;

/* It reads again if the process was put aside between the two clocks. */
static void read_the_wall_clock(void) {
    double before;
    do {
        before = now_s();
        wall_less_monotonic_s = seconds_by(CLOCK_REALTIME) - before;
    } while (now_s() - before > 1e-4);
}

static bool is_before(booking a, booking b) { return a.at < b.at || (a.at == b.at && a.serial < b.serial); }

static double next_at(const agenda *a) { return a->count ? a->heap[0].at : INFINITY; }

static void book(agenda *a, double at, void *thing) {
    if (a->count == a->room) a->heap = resized(a->heap, (a->room += a->count + 1024) * sizeof(booking));
    booking added = {at, a->serial++, thing};
    size_t place = a->count++;
    for (; place && is_before(added, a->heap[(place - 1) / 2]); place = (place - 1) / 2)
        a->heap[place] = a->heap[(place - 1) / 2];
    a->heap[place] = added;
}

static booking take_next(agenda *a) {
    booking first = a->heap[0], last = a->heap[--a->count];
    size_t place = 0;
    for (size_t child; (child = 2 * place + 1) < a->count; place = child) {
        child += child + 1 < a->count && is_before(a->heap[child + 1], a->heap[child]);
        if (is_before(last, a->heap[child])) break;
        a->heap[place] = a->heap[child];
    }
    a->heap[place] = last;
    __builtin_prefetch(a->heap[0].thing);
    return first;
}

/* How many waits took each whole number of milliseconds. The last counts all that were longer. */
enum { LONGEST_COUNTED_MS = 4000 };
typedef u32 waits[LONGEST_COUNTED_MS + 1];

static void count_wait(waits counted, double seconds) {
    counted[(int)fmin(fmax(1000 * seconds, 0), LONGEST_COUNTED_MS)]++;
}
