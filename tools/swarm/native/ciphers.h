/* Hashes and ciphers. They are OpenSSL's, but for AES where `vaes.h` can run. No home keeps a cipher's state, so
 * a key takes only its bytes. */
#pragma once
#define OPENSSL_SUPPRESS_DEPRECATED /* SHA256_Init is several times faster to start than its successor */
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "bytes.h"
#ifdef __x86_64__
#include "vaes.h"
#endif

enum { HASH_BYTES = 32, KEY_BYTES = 32, NONCE_BYTES = 12, TAG_BYTES = 16, HASH_BLOCK_BYTES = 64 };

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

/* Both SHA-256 and BLAKE2s start from this. */
static const u32 HASH_START[8] = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                  0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};

static void blake2s_block(u32 state[8], const u8 block[HASH_BLOCK_BYTES], u32 hashed, bool is_last) {
    static const char *ORDER[] = {"0123456789abcdef", "ea489fd61c02b753", "b8c052fdae367194", "7931dcbe265a40f8",
                                  "905724afe1bc683d", "2c6a0b834d75fe19", "c51fed4a0763928b", "db7ec13950f4862a",
                                  "6fe9b308c2d714a5", "a2847615fb9e3cd0"};
    u32 words[16], v[16];
    memcpy(words, block, sizeof words);
    memcpy(mempcpy(v, state, 32), HASH_START, 32);
    v[12] ^= hashed;
    v[14] ^= -is_last;
    for (int round = 0; round < 10; round++) {
        UNROLLED for (int step = 0; step < 16; step++) {
            int a = step / 2 % 4, skew = step / 8, b = 4 + (a + skew) % 4, c = 8 + (a + 2 * skew) % 4,
                d = 12 + (a + 3 * skew) % 4;
            int digit = ORDER[round][step], first = step % 2 ? 8 : 16, second = step % 2 ? 7 : 12;
            v[d] ^= v[a] += v[b] + words[digit % 16 + 9 * (digit >> 6)];
            v[d] = v[d] >> first | v[d] << (32 - first);
            v[b] ^= v[c] += v[d];
            v[b] = v[b] >> second | v[b] << (32 - second);
        }
    }
    for (int i = 0; i < 8; i++) state[i] ^= v[i] ^ v[8 + i];
}

/* RFC 7693, with a key and a personal word of eight letters. The message is not empty. */
static void blake2s(u8 *out, int size, const u8 key[KEY_BYTES], const char *person, piece message) {
    u32 state[8] = {0x01010000 | KEY_BYTES << 8 | size};
    u8 padded[2 * HASH_BLOCK_BYTES + message.size];
    size_t end = HASH_BLOCK_BYTES + message.size;
    memcpy(state + 6, person, 8);
    for (int i = 0; i < 8; i++) state[i] ^= HASH_START[i];
    memcpy(memset(padded, 0, sizeof padded), key, KEY_BYTES);
    memcpy(padded + HASH_BLOCK_BYTES, message.data, message.size);
    for (size_t at = 0, next; at < end; at = next) {
        next = at + HASH_BLOCK_BYTES < end ? at + HASH_BLOCK_BYTES : end;
        blake2s_block(state, padded + at, next, next == end);
    }
    memcpy(out, state, size);
}

static bool is_portable; /* as `hushgrid.proof.curve.PORTABLE` */

typedef struct {
    int key_bytes;
    EVP_CIPHER_CTX *ctr, *gcm;
} cipher;

static cipher aes128 = {16}, aes256 = {32};

static void start_ciphers(void) {
    EVP_EncryptInit_ex(aes128.gcm = EVP_CIPHER_CTX_new(), EVP_aes_128_gcm(), NULL, NULL, NULL);
    EVP_EncryptInit_ex(aes256.gcm = EVP_CIPHER_CTX_new(), EVP_aes_256_gcm(), NULL, NULL, NULL);
    EVP_EncryptInit_ex(aes128.ctr = EVP_CIPHER_CTX_new(), EVP_aes_128_ctr(), NULL, NULL, NULL);
    EVP_EncryptInit_ex(aes256.ctr = EVP_CIPHER_CTX_new(), EVP_aes_256_ctr(), NULL, NULL, NULL);
}

/* Counter mode, in place. The counter's last 32 bits must not run over. */
static void add_stream(const cipher *aes, const u8 *key, const void *counter, void *text, int size) {
#ifdef VAES
    if (!is_portable && has_vaes()) {
        round_keys keys;
        expand_key(&keys, key, aes->key_bytes);
        return xor_stream(&keys, counter, text, size);
    }
#endif
    EVP_EncryptInit_ex(aes->ctr, NULL, NULL, key, counter);
    EVP_EncryptUpdate(aes->ctr, text, &size, text, size);
}

/* As `hushgrid.proof.curve.stream`. */
static void stream(u8 *out, const u8 key[KEY_BYTES], int size) {
    add_stream(&aes256, key, (u8[16]){[15] = 2}, memset(out, 0, size), size);
}

static u128 encrypted_block(const u8 key[16], u128 plain) {
    u128 out = 0;
    add_stream(&aes128, key, &plain, &out, sizeof out);
    return out;
}

static u128 byte_swapped(u128 n) { return (u128)__builtin_bswap64(n) << 64 | __builtin_bswap64(n >> 64); }

/* AES-SIV of exactly one block, with no associated data (RFC 5297). */
static void seal_block(u8 out[32], const u8 key[KEY_BYTES], u128 plain) {
    u128 of_zero = byte_swapped(encrypted_block(key, 0)), subkey = byte_swapped(of_zero << 1 ^ (of_zero >> 127) * 0x87);
    u128 tag = encrypted_block(key, plain ^ encrypted_block(key, subkey) ^ subkey);
    u128 text = plain ^ encrypted_block(key + 16, tag & ~((u128)0x8000000080 << 64));
    memcpy(mempcpy(out, &tag, sizeof tag), &text, sizeof text);
}

/* A packet is a header, its text and a tag. GCM seals or opens the text in place. Returns whether the tag is true. */
static bool pass_through_gcm(const cipher *aes, bool seals, const u8 *key, const u8 *nonce, u8 *packet, int header,
                             int text) {
    u8 *tag = packet + header + text;
#ifdef VAES
    if (!is_portable && has_vaes()) {
        round_keys keys;
        u8 for_tag[16] = {[15] = 1}, for_text[16] = {[15] = 2}, true_tag[TAG_BYTES];
        memcpy(for_tag, nonce, NONCE_BYTES);
        memcpy(for_text, nonce, NONCE_BYTES);
        expand_key(&keys, key, aes->key_bytes);
        if (!seals) write_tag(true_tag, &keys, for_tag, packet, header, text);
        xor_stream(&keys, for_text, packet + header, text);
        if (seals) write_tag(tag, &keys, for_tag, packet, header, text);
        return seals || !memcmp(tag, true_tag, TAG_BYTES);
    }
#endif
    int written;
    EVP_CipherInit_ex(aes->gcm, NULL, NULL, key, nonce, seals);
    EVP_CipherUpdate(aes->gcm, NULL, &written, packet, header);
    EVP_CipherUpdate(aes->gcm, packet + header, &written, packet + header, text);
    if (!seals) EVP_CIPHER_CTX_ctrl(aes->gcm, EVP_CTRL_AEAD_SET_TAG, TAG_BYTES, tag);
    bool is_true = EVP_CipherFinal_ex(aes->gcm, tag, &written) > 0;
    if (seals) EVP_CIPHER_CTX_ctrl(aes->gcm, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, tag);
    return is_true;
}

static void seal_packet(const cipher *aes, const u8 *key, const u8 *nonce, u8 *packet, int header, int text) {
    pass_through_gcm(aes, true, key, nonce, packet, header, text);
}

static bool open_packet(const cipher *aes, const u8 *key, const u8 *nonce, u8 *packet, int header, int text) {
    return pass_through_gcm(aes, false, key, nonce, packet, header, text);
}
