/* OpenSSL's hashes and ciphers. All homes share one context of each cipher, so a key takes only its bytes. */
#pragma once
#define OPENSSL_SUPPRESS_DEPRECATED /* SHA256_Init is several times faster to start than its successor */
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "base.h"

enum { HASH_BYTES = 32, KEY_BYTES = 32, NONCE_BYTES = 12, TAG_BYTES = 16, HASH_BLOCK_BYTES = 64 };

typedef struct {
    const void *data;
    size_t size;
} piece;

/* The pieces of a message, up to one with no data. */
#define PIECES(...) ((const piece[]){__VA_ARGS__, {0}})

static void finish_hash(u8 out[HASH_BYTES], SHA256_CTX *hash, const piece *message) {
    for (; message->data; message++) SHA256_Update(hash, message->data, message->size);
    SHA256_Final(out, hash);
}

static void sha256(u8 out[HASH_BYTES], const piece *message) {
    SHA256_CTX hash;
    SHA256_Init(&hash);
    finish_hash(out, &hash, message);
}

/* `out` may be the key. */
static void hmac(u8 out[HASH_BYTES], const u8 *key, size_t key_size, const piece *message) {
    u8 pad[HASH_BLOCK_BYTES] = {0}, inner[HASH_BYTES];
    if (key_size > sizeof pad) sha256(pad, PIECES({key, key_size}));
    else memcpy(pad, key, key_size);
    for (size_t i = 0; i < sizeof pad; i++) pad[i] ^= 0x36;
    SHA256_CTX hash;
    SHA256_Init(&hash);
    SHA256_Update(&hash, pad, sizeof pad);
    finish_hash(inner, &hash, message);
    for (size_t i = 0; i < sizeof pad; i++) pad[i] ^= 0x36 ^ 0x5c;
    sha256(out, PIECES({pad, sizeof pad}, {inner, sizeof inner}));
}

static EVP_CIPHER_CTX *aes128_gcm, *aes256_gcm, *aes256_ctr;

static void start_ciphers(void) {
    EVP_EncryptInit_ex(aes128_gcm = EVP_CIPHER_CTX_new(), EVP_aes_128_gcm(), NULL, NULL, NULL);
    EVP_EncryptInit_ex(aes256_gcm = EVP_CIPHER_CTX_new(), EVP_aes_256_gcm(), NULL, NULL, NULL);
    EVP_EncryptInit_ex(aes256_ctr = EVP_CIPHER_CTX_new(), EVP_aes_256_ctr(), NULL, NULL, NULL);
}

/* As `hushgrid.proof.curve.stream`. */
static void stream(u8 *out, const u8 key[KEY_BYTES], int size) {
    static const u8 first_block[16] = {[15] = 2};
    memset(out, 0, size);
    EVP_EncryptInit_ex(aes256_ctr, NULL, NULL, key, first_block);
    EVP_EncryptUpdate(aes256_ctr, out, &size, out, size);
}

/* A packet is a header, its text and a tag. This encrypts the text in place, and writes the tag. */
static void seal_packet(EVP_CIPHER_CTX *gcm, const u8 *key, const u8 *nonce, u8 *packet, int header, int text) {
    int written;
    EVP_EncryptInit_ex(gcm, NULL, NULL, key, nonce);
    EVP_EncryptUpdate(gcm, NULL, &written, packet, header);
    EVP_EncryptUpdate(gcm, packet + header, &written, packet + header, text);
    EVP_EncryptFinal_ex(gcm, packet + header + text, &written);
    EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, packet + header + text);
}

/* Decrypts the text in place, and returns whether the tag is true. */
static bool open_packet(EVP_CIPHER_CTX *gcm, const u8 *key, const u8 *nonce, u8 *packet, int header, int text) {
    int written;
    EVP_DecryptInit_ex(gcm, NULL, NULL, key, nonce);
    EVP_DecryptUpdate(gcm, NULL, &written, packet, header);
    EVP_DecryptUpdate(gcm, packet + header, &written, packet + header, text);
    EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_SET_TAG, TAG_BYTES, packet + header + text);
    return EVP_DecryptFinal_ex(gcm, packet + header + text, &written) > 0;
}
