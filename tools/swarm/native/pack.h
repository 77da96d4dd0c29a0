/* As much of MessagePack as a home's frames take. A frame has come in a session, so it is read on trust. */
#pragma once
#include "ciphers.h"

typedef const u8 *reader;

static u64 read_big_endian(reader *r, int size) {
    u64 value = 0;
    while (size--) value = value << 8 | *(*r)++;
    return value;
}

/* Returns whether the next value is nil, and if so passes over it. */
static bool read_nil(reader *r) { return **r == 0xc0 && ++*r; }

static bool read_bool(reader *r) { return *(*r)++ == 0xc3; }

static int64_t read_int(reader *r) {
    u8 kind = *(*r)++;
    if (kind < 0x80 || kind >= 0xe0) return (int8_t)kind;
    int size = 1 << kind % 4, spare_bits = 64 - 8 * size;
    u64 value = read_big_endian(r, size);
    return kind < 0xd0 ? (int64_t)value : (int64_t)(value << spare_bits) >> spare_bits;
}

static double read_double(reader *r) {
    if (**r != 0xcb) return read_int(r);
    ++*r;
    return (union { u64 bits; double value; }){read_big_endian(r, 8)}.value;
}

/* Returns how many items an array has, or how many pairs a map has. */
static int read_count(reader *r) {
    u8 kind = *(*r)++;
    return kind < 0xa0 ? kind % 16 : read_big_endian(r, 2 << kind % 2);
}

/* Or a string. */
static piece read_bytes(reader *r) {
    u8 kind = *(*r)++;
    size_t size = kind < 0xc0 ? kind % 32 : read_big_endian(r, 1 << (kind - (kind < 0xd9 ? 0xc4 : 0xd9)));
    return (piece){(*r += size) - size, size};
}

/* Returns the next value, still packed. */
static piece read_packed(reader *r) {
    reader start = *r;
    for (size_t left = 1; left; left--) {
        u8 kind = **r;
        if (kind == 0xcb) *r += 9;
        else if (kind < 0x80 || kind >= 0xe0 || (kind >= 0xcc && kind <= 0xd3)) read_int(r);
        else if (kind < 0xa0 || kind >= 0xdc) left += read_count(r) << (kind < 0x90 || kind >= 0xde);
        else if (kind >= 0xc0 && kind <= 0xc3) ++*r;
        else read_bytes(r);
    }
    return (piece){start, *r - start};
}

/* `numbers` is a packed array, or NULL for an empty one. */
static bool has_number(reader numbers, int64_t wanted) {
    for (int left = numbers ? read_count(&numbers) : 0; left; left--)
        if (read_int(&numbers) == wanted) return true;
    return false;
}

/* Goes from the start of a frame to its message's first field. */
static piece read_tag(reader *r) {
    read_count(r);
    read_int(r);
    read_count(r);
    return read_bytes(r);
}

#define IS_TEXT(given, text) ((given).size == sizeof text - 1 && !memcmp((given).data, text, sizeof text - 1))

typedef u8 *writer;

static void write_big_endian(writer *w, u8 kind, u64 value, int size) {
    *(*w)++ = kind;
    while (size--) *(*w)++ = value >> 8 * size;
}

static void write_packed(writer *w, piece packed) { *w = mempcpy(*w, packed.data, packed.size); }
static void write_nil(writer *w) { *(*w)++ = 0xc0; }
static void write_bool(writer *w, bool is_so) { *(*w)++ = 0xc2 + is_so; }

/* It takes the fewest bytes, as a signed statement must. */
static void write_int(writer *w, u64 value) {
    int order = (value >> 8 > 0) + (value >> 16 > 0) + (value >> 32 > 0);
    if (value < 0x80) *(*w)++ = value;
    else write_big_endian(w, 0xcc + order, value, 1 << order);
}

static void write_double(writer *w, double value) {
    write_big_endian(w, 0xcb, (union { double value; u64 bits; }){value}.bits, 8);
}

static void write_array(writer *w, int items) {
    write_big_endian(w, items < 16 ? 0x90 + items : 0xdc, items, items < 16 ? 0 : 2);
}

static void write_map(writer *w, int pairs) {
    write_big_endian(w, pairs < 16 ? 0x80 + pairs : 0xde, pairs, pairs < 16 ? 0 : 2);
}

static void write_bytes(writer *w, const void *data, size_t size) {
    int order = (size >> 8 > 0) + (size >> 16 > 0);
    write_big_endian(w, 0xc4 + order, size, 1 << order);
    write_packed(w, (piece){data, size});
}

/* It has under 32 letters. */
static void write_word(writer *w, const char *word) {
    *(*w)++ = 0xa0 + strlen(word);
    write_packed(w, (piece){word, strlen(word)});
}

/* Starts a message of the product's, which is an array of its tag and its fields. */
static void write_tag_and_count(writer *w, const char *tag, int fields) {
    write_array(w, 1 + fields);
    write_word(w, tag);
}
