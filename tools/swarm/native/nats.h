/* The lines of the NATS protocol that carry messages, and hushgrid's subjects in them.
 *
 * A *peer* is a number: a host's own, or below zero a server's. `peers.py` has the same rule. */
#pragma once
#include "bytes.h"

static u8 *write_number(u8 *out, u64 number) {
    if (number >= 10) out = write_number(out, number / 10);
    *out = '0' + number % 10;
    return out + 1;
}

#define WRITE_TEXT(out, text) ((u8 *)mempcpy(out, text, sizeof text - 1))

static bool is_a_concentrator(int peer) { return peer < 0 && ~peer % 2; }

static u8 *write_name(u8 *out, int peer) {
    if (peer >= 0) return write_number(WRITE_TEXT(out, "host-"), peer);
    return write_number(is_a_concentrator(peer) ? WRITE_TEXT(out, "concentrator-") : WRITE_TEXT(out, "coordinator-"),
                        ~peer / 2);
}

static int read_name(const char *name) {
    int number = atoi(strchr(name, '-') + 1);
    return name[0] == 'h' ? number : ~(2 * number + (name[2] == 'n'));
}

/* Adds the publication of a packet, and returns the room for that. */
static u8 *add_publication(bytes *to, int sender, int receiver, size_t size) {
    u8 line[96], *end = write_name(WRITE_TEXT(line, "PUB hushgrid."), receiver);
    end = write_name(WRITE_TEXT(end, "."), sender);
    end = WRITE_TEXT(write_number(WRITE_TEXT(end, " "), size), "\r\n");
    u8 *packet = mempcpy(grow(to, end - line + size + 2), line, end - line);
    memcpy(packet + size, "\r\n", 2);
    return packet;
}

typedef struct {
    enum { MESSAGE, BEACON_MESSAGE, PING_LINE, PONG_LINE, ERROR_LINE, OTHER_LINE } kind;
    int sender;
    u8 *payload; /* or the line itself */
    size_t size;
} operation;

/* Returns how many bytes the first operation takes, or zero if it is not yet whole. */
static size_t read_operation(operation *op, u8 *data, size_t size) {
    char *line = (char *)data, *end = memchr(line, '\n', size);
    if (!end) return 0;
    size_t line_size = end + 1 - line;
    if (line[0] != 'M') {
        *op = (operation){line[0] == '-' ? ERROR_LINE : OTHER_LINE, 0, data, line_size - 2};
        if (line[0] == 'P') op->kind = line[1] == 'I' ? PING_LINE : PONG_LINE;
        return line_size;
    }
    char *subject = line + strlen("MSG "), *subject_end = strchr(subject, ' ');
    op->kind = strncmp(subject, "hushgrid.all.", strlen("hushgrid.all.")) ? MESSAGE : BEACON_MESSAGE;
    op->sender = read_name((char *)memrchr(subject, '.', subject_end - subject) + 1);
    op->payload = data + line_size;
    op->size = atoi((char *)memrchr(line, ' ', line_size) + 1);
    return line_size + op->size + 2 <= size ? line_size + op->size + 2 : 0;
}
