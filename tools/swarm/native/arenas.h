/* Python's small objects, on huge pages. Each message is for a home that is in no cache, and on small pages
 * most of the wait is for the page tables. */
#pragma once
#include <Python.h>
#include <sys/mman.h>

enum { HUGE_PAGE_BYTES = 1 << 21, ARENA_BYTES = 1 << 20 };

static PyObjectArenaAllocator usual_arenas; /* for blocks of any other size */
static void *spare_arenas;                  /* each starts with the address of the next */

static void give_back_arena(void *context, void *arena, size_t size) {
    if (size != ARENA_BYTES) return usual_arenas.free(usual_arenas.ctx, arena, size);
    *(void **)arena = spare_arenas;
    spare_arenas = arena;
}

static void *take_arena(void *context, size_t size) {
    if (size != ARENA_BYTES) return usual_arenas.alloc(usual_arenas.ctx, size);
    if (!spare_arenas) {
        char *page = aligned_alloc(HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
        if (!page) return NULL;
        madvise(page, HUGE_PAGE_BYTES, MADV_HUGEPAGE);
        for (size_t at = 0; at < HUGE_PAGE_BYTES; at += size) give_back_arena(context, page + at, size);
    }
    void *arena = spare_arenas;
    spare_arenas = *(void **)arena;
    return arena;
}

static void use_huge_pages(void) {
    PyObject_GetArenaAllocator(&usual_arenas);
    PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, take_arena, give_back_arena});
}
