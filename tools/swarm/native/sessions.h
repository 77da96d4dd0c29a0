/* The keys of a home's sessions, and the parts that carry frames in them, as in `hushgrid.transport.session`.
 * `contacts.py` has the handshakes. */
#pragma once
#include "bytes.h"
#include "ciphers.h"

enum { SESSION_ID_BYTES = 8, MOST_PIECE_BYTES = 1 << 17 };

typedef struct __attribute__((packed)) {
    u8 kind, session[SESSION_ID_BYTES], is_first, is_last;
    u64 big_endian_number;
} part_header;

enum { PART_OVERHEAD_BYTES = sizeof(part_header) + TAG_BYTES, NONCE_AT = sizeof(part_header) - NONCE_BYTES };

typedef struct {
    int peer;
    bool is_calling; /* a home sends only in the sessions that it has called */
    u8 id[SESSION_ID_BYTES], sending_key[KEY_BYTES], receiving_key[KEY_BYTES];
    u64 parts_sent;
    bytes frame; /* the pieces so far of one that has several */
    struct timer *to_be_overtaken;
} session;

typedef struct {
    session *all;
    int count;
} sessions;

static session *session_with(sessions *own, int peer, bool is_calling) {
    for (session *s = own->all; s < own->all + own->count; s++)
        if (s->peer == peer && s->is_calling == is_calling) return s;
    return NULL;
}

static session *session_named(sessions *own, int peer, const u8 id[SESSION_ID_BYTES]) {
    for (session *s = own->all; s < own->all + own->count; s++)
        if (s->peer == peer && !memcmp(s->id, id, SESSION_ID_BYTES)) return s;
    return NULL;
}

static void end_session(sessions *own, session *s) {
    clear(&s->frame);
    *s = own->all[--own->count];
}

/* It replaces any that runs the same way. */
static void add_session(sessions *own, const session *added) {
    session *old = session_with(own, added->peer, added->is_calling);
    if (old) end_session(own, old);
    own->all = resized(own->all, (own->count + 1) * sizeof(session));
    own->all[own->count++] = *added;
}

static void seal_part(session *s, u8 *part, const u8 *piece, size_t size, bool is_first, bool is_last) {
    part_header header = {'P', {0}, is_first, is_last, __builtin_bswap64(s->parts_sent++)};
    memcpy(header.session, s->id, SESSION_ID_BYTES);
    memcpy(mempcpy(part, &header, sizeof header), piece, size);
    seal_packet(&aes256, s->sending_key, part + NONCE_AT, part, sizeof header, size);
}

/* Returns the frame that this part completes, with no data if there is none. If it had several, they
 * are moved to `whole`. */
static piece open_part(session *s, u8 *part, size_t size, bytes *whole) {
    const part_header *header = (const part_header *)part;
    piece text = {part + sizeof *header, size - PART_OVERHEAD_BYTES};
    if (header->is_first) clear(&s->frame);
    if (!open_packet(&aes256, s->receiving_key, part + NONCE_AT, part, sizeof *header, text.size)) return (piece){0};
    if (header->is_first && header->is_last) return text;
    append(&s->frame, text.data, text.size);
    if (!header->is_last) return (piece){0};
    *whole = s->frame;
    s->frame = (bytes){0};
    return piece_of(*whole);
}
