/* A run of bytes that can grow. An empty one holds no memory, since most of a home's are empty. */
#pragma once
#include "base.h"

typedef struct {
    u8 *data;
    size_t size;
} bytes;

/* Bytes that are somebody else's. */
typedef struct {
    const void *data;
    size_t size;
} piece;

static piece piece_of(bytes run) { return (piece){run.data, run.size}; }

static void prefetch(const void *data, size_t size) {
    for (size_t at = 0; at < size; at += 64) __builtin_prefetch((const u8 *)data + at);
}

static void *resized(void *memory, size_t size) {
    if (!(memory = realloc(memory, size))) abort();
    return memory;
}

/* Returns where the new bytes start. */
static u8 *grow(bytes *run, size_t size) {
    run->data = resized(run->data, run->size + size);
    run->size += size;
    return run->data + run->size - size;
}

static void append(bytes *run, const void *data, size_t size) {
    if (size) memcpy(grow(run, size), data, size);
}

static void clear(bytes *run) {
    free(run->data);
    *run = (bytes){0};
}

static void drop_front(bytes *run, size_t size) {
    if (size == run->size) return clear(run);
    memmove(run->data, run->data + size, run->size -= size);
}
