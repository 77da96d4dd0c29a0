/* A client's end of TLS 1.3. OpenSSL shakes hands, and its 40 kB of state are then let go. Only the two keys
 * are kept, and the records are sealed and opened here (RFC 8446, sections 5.2 and 7.3). */
#pragma once
#include "bytes.h"
#include "ciphers.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

enum { RECORD_HEADER_BYTES = 5, MOST_RECORD_BYTES = 1 << 14, APPLICATION_DATA = 23 };

typedef struct {
    u8 key[16], iv[NONCE_BYTES];
    u64 records;
} tls_direction;

typedef struct {
    SSL *handshake; /* while it lasts */
    tls_direction sending, receiving;
} tls;

static SSL_CTX *tls_settings;

static void expand_label(u8 *out, u8 size, const u8 secret[HASH_BYTES], const char *label) {
    u8 lengths[] = {0, size, strlen(label)}, no_context_and_block[] = {0, 1}, block[HASH_BYTES];
    hmac(block, secret, HASH_BYTES, PIECES({lengths, 3}, {label, strlen(label)}, {no_context_and_block, 2}));
    memcpy(out, block, size);
}

/* OpenSSL gives each secret as a line of a key log: a label, the client's nonce, and the secret in hex. */
static void take_secret(const SSL *handshake, const char *line) {
    if (!strstr(line, "_TRAFFIC_SECRET_0 ")) return;
    tls *end = SSL_get_app_data(handshake);
    tls_direction *way = line[0] == 'C' ? &end->sending : &end->receiving;
    u8 *secret = OPENSSL_hexstr2buf(strrchr(line, ' ') + 1, NULL);
    expand_label(way->key, sizeof way->key, secret, "tls13 key");
    expand_label(way->iv, sizeof way->iv, secret, "tls13 iv");
    way->records = 0;
    OPENSSL_free(secret);
}

/* Only servers with a certificate from this authority are trusted. Returns false if it is no certificate. */
static bool start_tls(const u8 *authority, long size) {
    X509 *certificate = d2i_X509(NULL, &authority, size);
    tls_settings = SSL_CTX_new(TLS_client_method());
    SSL_CTX_set_min_proto_version(tls_settings, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(tls_settings, "TLS_AES_128_GCM_SHA256"); /* which a broker would choose */
    SSL_CTX_set1_groups_list(tls_settings, "X25519");
    SSL_CTX_set_keylog_callback(tls_settings, take_secret);
    SSL_CTX_set_verify(tls_settings, SSL_VERIFY_PEER, NULL);
    return certificate && X509_STORE_add_cert(SSL_CTX_get_cert_store(tls_settings), certificate);
}

static void end_handshake(tls *end) {
    SSL_free(end->handshake);
    end->handshake = NULL;
}

typedef enum { UNDER_WAY, AGREED, FAILED } progress;

/* Call it to begin, and then whenever the socket can be read. */
static progress shake_hands(tls *end, int socket) {
    if (!end->handshake) {
        end->handshake = SSL_new(tls_settings);
        SSL_set_app_data(end->handshake, end);
        SSL_set_fd(end->handshake, socket);
    }
    ERR_clear_error();
    int result = SSL_connect(end->handshake);
    if (result <= 0 && SSL_get_error(end->handshake, result) == SSL_ERROR_WANT_READ) return UNDER_WAY;
    end_handshake(end);
    return result > 0 ? AGREED : FAILED;
}

static void next_nonce(u8 nonce[NONCE_BYTES], tls_direction *way) {
    memcpy(nonce, way->iv, NONCE_BYTES);
    for (int i = 0; i < 8; i++) nonce[NONCE_BYTES - 1 - i] ^= way->records >> 8 * i;
    way->records++;
}

static void seal_records(tls *end, bytes *sealed, const u8 *plain, size_t size) {
    for (size_t at = 0; at < size; at += MOST_RECORD_BYTES) {
        size_t text = size - at < MOST_RECORD_BYTES ? size - at : MOST_RECORD_BYTES, body = text + 1 + TAG_BYTES;
        u8 *record = grow(sealed, RECORD_HEADER_BYTES + body), nonce[NONCE_BYTES];
        memcpy(record, (u8[]){APPLICATION_DATA, 3, 3, body >> 8, body}, RECORD_HEADER_BYTES);
        memcpy(record + RECORD_HEADER_BYTES, plain + at, text);
        record[RECORD_HEADER_BYTES + text] = APPLICATION_DATA;
        next_nonce(nonce, &end->sending);
        seal_packet(&aes128, end->sending.key, nonce, record, RECORD_HEADER_BYTES, text + 1);
    }
}

/* Moves the data of the whole records to `plain`, and skips tickets and alerts. False if one is forged. */
static bool open_records(tls *end, bytes *sealed, bytes *plain) {
    size_t at = 0;
    while (at + RECORD_HEADER_BYTES <= sealed->size) {
        u8 *record = sealed->data + at, nonce[NONCE_BYTES];
        int body = record[3] << 8 | record[4], text = body - 1 - TAG_BYTES;
        if (at + RECORD_HEADER_BYTES + body > sealed->size) break;
        next_nonce(nonce, &end->receiving);
        if (text < 0) return false;
        if (!open_packet(&aes128, end->receiving.key, nonce, record, RECORD_HEADER_BYTES, text + 1)) return false;
        if (record[RECORD_HEADER_BYTES + text] == APPLICATION_DATA) append(plain, record + RECORD_HEADER_BYTES, text);
        at += RECORD_HEADER_BYTES + body;
    }
    drop_front(sealed, at);
    return true;
}
