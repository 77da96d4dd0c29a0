/* A client's end of TLS 1.3, with X25519 and AES-128-GCM (RFC 8446). A broker does all its usual work, but the client
 * takes its certificate and signature on trust. OpenSSL's client was a third of the cost of starting a home. */
#pragma once
#include "pack.h"

#include <openssl/rand.h>

enum { RECORD_HEADER_BYTES = 5, MOST_RECORD_BYTES = 1 << 14, MESSAGE_HEADER_BYTES = 4 };
enum { CHANGE_CIPHER = 20, HANDSHAKE = 22, APPLICATION_DATA = 23 }; /* the kinds of record */
enum { CLIENT_HELLO = 1, SERVER_HELLO = 2, FINISHED = 20 };
enum { KEY_SHARE = 51 };

typedef struct {
    u8 key[16], iv[NONCE_BYTES];
    u64 records;
} tls_direction;

typedef struct {
    SHA256_CTX transcript;
    EVP_PKEY *own_key;
    bool has_keys;
    u8 secret[HASH_BYTES], finished_key[HASH_BYTES];
    bytes messages;
} handshake;

typedef struct {
    handshake *handshake; /* while it lasts */
    tls_direction sending, receiving;
} tls;

static void next_nonce(u8 nonce[NONCE_BYTES], tls_direction *way) {
    memcpy(nonce, way->iv, NONCE_BYTES);
    for (int i = 0; i < 8; i++) nonce[NONCE_BYTES - 1 - i] ^= way->records >> 8 * i;
    way->records++;
}

static void seal_records(tls *end, bytes *sealed, u8 kind, const u8 *plain, size_t size) {
    for (size_t at = 0; at < size; at += MOST_RECORD_BYTES) {
        size_t text = size - at < MOST_RECORD_BYTES ? size - at : MOST_RECORD_BYTES, body = text + 1 + TAG_BYTES;
        u8 *record = grow(sealed, RECORD_HEADER_BYTES + body), nonce[NONCE_BYTES];
        memcpy(record, (u8[]){APPLICATION_DATA, 3, 3, body >> 8, body}, RECORD_HEADER_BYTES);
        memcpy(record + RECORD_HEADER_BYTES, plain + at, text);
        record[RECORD_HEADER_BYTES + text] = kind;
        next_nonce(nonce, &end->sending);
        seal_packet(&aes128, end->sending.key, nonce, record, RECORD_HEADER_BYTES, text + 1);
    }
}

/* Returns the size of the record that starts here, or zero if it is not yet whole. */
static size_t whole_record(const bytes *sealed, size_t at) {
    size_t left = sealed->size - at;
    size_t size =
        left < RECORD_HEADER_BYTES ? 0 : RECORD_HEADER_BYTES + (sealed->data[at + 3] << 8 | sealed->data[at + 4]);
    return size <= left ? size : 0;
}

/* Adds its data to `plain` if it is of that kind. Returns false if it is forged. */
static bool open_record(tls *end, u8 *record, size_t size, u8 kind, bytes *plain) {
    int text = size - RECORD_HEADER_BYTES - 1 - TAG_BYTES;
    u8 nonce[NONCE_BYTES];
    next_nonce(nonce, &end->receiving);
    if (text < 0 || !open_packet(&aes128, end->receiving.key, nonce, record, RECORD_HEADER_BYTES, text + 1))
        return false;
    if (record[RECORD_HEADER_BYTES + text] == kind) append(plain, record + RECORD_HEADER_BYTES, text);
    return true;
}

/* Moves the data of the whole records to `plain`, and skips tickets and alerts. False if one is forged. */
static bool open_records(tls *end, bytes *sealed, bytes *plain) {
    size_t at = 0;
    for (size_t size; (size = whole_record(sealed, at)); at += size)
        if (!open_record(end, sealed->data + at, size, APPLICATION_DATA, plain)) return false;
    drop_front(sealed, at);
    return true;
}

/* The key schedule (section 7.1). */

static void expand_label(u8 *out, u8 size, const u8 secret[HASH_BYTES], const char *label, piece context) {
    u8 lengths[] = {0, size, strlen("tls13 ") + strlen(label)}, block[HASH_BYTES];
    hmac(block, secret, HASH_BYTES,
         PIECES({lengths, 3}, {"tls13 ", 6}, {label, strlen(label)}, {(u8[]){context.size}, 1}, context, {"\1", 1}));
    memcpy(out, block, size);
}

static const piece NO_CONTEXT = {"", 0};
static const u8 ZEROS[HASH_BYTES];

static void extract_next(u8 secret[HASH_BYTES], const u8 material[HASH_BYTES]) {
    u8 of_nothing[HASH_BYTES];
    sha256(of_nothing, PIECES(NO_CONTEXT));
    expand_label(secret, HASH_BYTES, secret, "derived", (piece){of_nothing, HASH_BYTES});
    hmac(secret, secret, HASH_BYTES, PIECES({material, HASH_BYTES}));
}

static void hash_so_far(u8 hash[HASH_BYTES], SHA256_CTX transcript) { SHA256_Final(hash, &transcript); }

/* It leaves the direction's own secret in `traffic`. */
static void set_keys(tls_direction *way, u8 traffic[HASH_BYTES], const handshake *h, const char *label) {
    u8 hash[HASH_BYTES];
    hash_so_far(hash, h->transcript);
    expand_label(traffic, HASH_BYTES, h->secret, label, (piece){hash, HASH_BYTES});
    expand_label(way->key, sizeof way->key, traffic, "key", NO_CONTEXT);
    expand_label(way->iv, sizeof way->iv, traffic, "iv", NO_CONTEXT);
    way->records = 0;
}

/* The handshake. */

static void end_handshake(tls *end) {
    if (!end->handshake) return;
    EVP_PKEY_free(end->handshake->own_key);
    clear(&end->handshake->messages);
    free(end->handshake);
    end->handshake = NULL;
}

static void say_hello(tls *end, bytes *out) {
    static const char OFFER[] = "\0\2\x13\1" "\1\0" "\0\x4b" /* the cipher, no compression, and the extensions' size */
                                "\0\x2b\0\3\2\3\4"           /* the version */
                                "\0\x0a\0\4\0\2\0\x1d"       /* the group */
                                "\0\x0d\0\x08\0\6\x08\7\4\3\x08\4" /* the signatures */
                                "\0\x2d\0\2\1\1"             /* it takes a ticket */
                                "\0\x33\0\x26\0\x24\0\x1d\0\x20"; /* its key follows */
    enum { RANDOM_BYTES = 32, BODY_BYTES = 2 + RANDOM_BYTES + 1 + RANDOM_BYTES + sizeof OFFER - 1 + KEY_BYTES };
    enum { MESSAGE_BYTES = MESSAGE_HEADER_BYTES + BODY_BYTES };
    EVP_PKEY *own_key = EVP_PKEY_Q_keygen(NULL, NULL, "X25519");
    append(out, (u8[]){HANDSHAKE, 3, 1, 0, MESSAGE_BYTES}, RECORD_HEADER_BYTES);
    u8 *message = grow(out, MESSAGE_BYTES);
    writer w = mempcpy(message, (u8[]){CLIENT_HELLO, 0, 0, BODY_BYTES, 3, 3}, MESSAGE_HEADER_BYTES + 2);
    RAND_bytes(w, 2 * RANDOM_BYTES + 1);
    w[RANDOM_BYTES] = RANDOM_BYTES; /* the size of the session's name */
    w = mempcpy(w + 2 * RANDOM_BYTES + 1, OFFER, sizeof OFFER - 1);
    EVP_PKEY_get_raw_public_key(own_key, w, &(size_t){KEY_BYTES});
    *(end->handshake = resized(NULL, sizeof(handshake))) = (handshake){.own_key = own_key};
    SHA256_Init(&end->handshake->transcript);
    SHA256_Update(&end->handshake->transcript, message, MESSAGE_BYTES);
}

/* Returns false unless it has a usable key. */
static bool take_hello(tls *end, reader r, reader hello_end) {
    handshake *h = end->handshake;
    r += 2 + 32 + 1 + 32 + 2 + 1 + 2; /* to its extensions */
    while (r + 4 < hello_end && read_big_endian(&r, 2) != KEY_SHARE) r += 2 + (r[0] << 8 | r[1]);
    if (r + 6 + KEY_BYTES > hello_end) return false;
    u8 shared[KEY_BYTES], traffic[HASH_BYTES];
    EVP_PKEY *theirs = EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, NULL, r + 6, KEY_BYTES);
    EVP_PKEY_CTX *exchange = EVP_PKEY_CTX_new(h->own_key, NULL);
    bool has_agreed = EVP_PKEY_derive_init(exchange) > 0 && EVP_PKEY_derive_set_peer(exchange, theirs) > 0 &&
                      EVP_PKEY_derive(exchange, shared, &(size_t){KEY_BYTES}) > 0;
    EVP_PKEY_CTX_free(exchange);
    EVP_PKEY_free(theirs);
    hmac(h->secret, ZEROS, HASH_BYTES, PIECES({ZEROS, HASH_BYTES}));
    extract_next(h->secret, shared);
    set_keys(&end->receiving, traffic, h, "s hs traffic");
    set_keys(&end->sending, traffic, h, "c hs traffic");
    expand_label(h->finished_key, HASH_BYTES, traffic, "finished", NO_CONTEXT);
    return h->has_keys = has_agreed;
}

static void finish(tls *end, bytes *out) {
    handshake *h = end->handshake;
    u8 message[MESSAGE_HEADER_BYTES + HASH_BYTES] = {FINISHED, 0, 0, HASH_BYTES}, hash[HASH_BYTES];
    hash_so_far(hash, h->transcript);
    hmac(message + MESSAGE_HEADER_BYTES, h->finished_key, HASH_BYTES, PIECES({hash, HASH_BYTES}));
    append(out, (u8[]){CHANGE_CIPHER, 3, 3, 0, 1, 1}, RECORD_HEADER_BYTES + 1);
    seal_records(end, out, HANDSHAKE, message, sizeof message);
    extract_next(h->secret, ZEROS);
    set_keys(&end->sending, hash, h, "c ap traffic");
    set_keys(&end->receiving, hash, h, "s ap traffic");
    end_handshake(end);
}

/* Takes the records that have come, up to the handshake's last. Returns false if it has failed. */
static bool shake_hands(tls *end, bytes *sealed, bytes *out) {
    for (size_t size; end->handshake && (size = whole_record(sealed, 0)); drop_front(sealed, size)) {
        handshake *h = end->handshake;
        u8 *record = sealed->data;
        if (record[0] == CHANGE_CIPHER) continue;
        if (record[0] != (h->has_keys ? APPLICATION_DATA : HANDSHAKE)) return false;
        if (!h->has_keys) append(&h->messages, record + RECORD_HEADER_BYTES, size - RECORD_HEADER_BYTES);
        else if (!open_record(end, record, size, HANDSHAKE, &h->messages)) return false;
        while (end->handshake && h->messages.size >= MESSAGE_HEADER_BYTES) {
            reader r = h->messages.data;
            int kind = *r++;
            size_t whole = MESSAGE_HEADER_BYTES + read_big_endian(&r, 3);
            if (whole > h->messages.size) break;
            SHA256_Update(&h->transcript, h->messages.data, whole);
            if (!h->has_keys && !(kind == SERVER_HELLO && take_hello(end, r, h->messages.data + whole))) return false;
            drop_front(&h->messages, whole);
            if (kind == FINISHED) finish(end, out);
        }
    }
    return true;
}
