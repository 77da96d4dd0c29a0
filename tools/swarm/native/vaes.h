/* AES and GHASH on AVX-512, four blocks at a time. Each packet is under another key than the last, and OpenSSL
 * takes longer to change its key than this takes for a whole small packet. */
#pragma once
#include <immintrin.h>

#include "base.h"

#define VAES __attribute__((target("aes,pclmul,bmi2,avx512f,avx512bw,vaes,vpclmulqdq")))

static bool has_vaes(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq");
}

typedef __m128i block;
typedef __m512i blocks;

typedef struct {
    block key[15];
    int rounds;
} round_keys;

VAES INLINE blocks four_of(block one) { return _mm512_broadcast_i32x4(one); }
VAES INLINE block first_of(blocks four) { return _mm512_castsi512_si128(four); }
VAES INLINE __mmask64 first_bytes(int count) { return count < 64 ? (1ULL << count) - 1 : -1; }

VAES INLINE blocks each_reversed(blocks four) {
    return _mm512_shuffle_epi8(four, four_of(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}

/* FIPS 197, section 5.2. The key has 16 or 32 bytes. */
VAES static void expand_key(round_keys *keys, const u8 *key, int size) {
    int given = size / sizeof(block), constant = 1;
    keys->rounds = 6 + 4 * given;
    for (int i = 0; i < given; i++) keys->key[i] = _mm_loadu_si128((const block *)key + i);
    for (int i = given; i <= keys->rounds; i++) {
        bool is_rotated = given == 1 || i % 2 == 0;
        block last_word = _mm_shuffle_epi8(keys->key[i - 1], _mm_set1_epi32(is_rotated ? 0x0c0f0e0d : 0x0f0e0d0c));
        block sums = keys->key[i - given];
        sums ^= _mm_slli_si128(sums, 4);
        sums ^= _mm_slli_si128(sums, 8);
        keys->key[i] = sums ^ _mm_aesenclast_si128(last_word, _mm_set1_epi32(is_rotated ? constant : 0));
        if (is_rotated) constant = constant << 1 ^ (constant >> 7) * 0x11b;
    }
}

VAES INLINE blocks encrypted(const round_keys *keys, blocks four) {
    four ^= four_of(keys->key[0]);
    for (int i = 1; i < keys->rounds; i++) four = _mm512_aesenc_epi128(four, four_of(keys->key[i]));
    return _mm512_aesenclast_epi128(four, four_of(keys->key[keys->rounds]));
}

/* Counter mode, in place. Only the counter's last 32 bits count up. */
VAES static void xor_stream(const round_keys *keys, const u8 counter[16], u8 *text, int size) {
    blocks next = each_reversed(four_of(_mm_loadu_si128((const block *)counter)));
    next = _mm512_add_epi32(next, _mm512_set_epi64(0, 3, 0, 2, 0, 1, 0, 0));
    for (int at = 0; at < size; at += sizeof(blocks)) {
        __mmask64 bytes = first_bytes(size - at);
        blocks given = _mm512_maskz_loadu_epi8(bytes, text + at);
        _mm512_mask_storeu_epi8(text + at, bytes, given ^ encrypted(keys, each_reversed(next)));
        next = _mm512_add_epi32(next, four_of(_mm_set_epi64x(0, 4)));
    }
}

/* GHASH is worked out as POLYVAL of the reversed blocks (RFC 8452, appendix A). This is that field's `dot`. */
VAES INLINE blocks dot(blocks a, blocks b) {
    const blocks modulus = four_of(_mm_set_epi64x(0xc2ULL << 56, 1));
    blocks low = _mm512_clmulepi64_epi128(a, b, 0x00), high = _mm512_clmulepi64_epi128(a, b, 0x11);
    blocks middle = _mm512_clmulepi64_epi128(a, b, 0x01) ^ _mm512_clmulepi64_epi128(a, b, 0x10);
    middle ^= _mm512_shuffle_epi32(low, _MM_PERM_BADC) ^ _mm512_clmulepi64_epi128(low, modulus, 0x10);
    return high ^ _mm512_shuffle_epi32(middle, _MM_PERM_BADC) ^ _mm512_clmulepi64_epi128(middle, modulus, 0x10);
}

/* `powers` are those of the hash's key from the fourth down, and then zeros. */
VAES static block hash_on(block sum, const block powers[8], const u8 *data, int size) {
    for (int left = size; left > 0; left -= sizeof(blocks), data += sizeof(blocks)) {
        blocks four = each_reversed(_mm512_maskz_loadu_epi8(first_bytes(left), data)) ^ _mm512_zextsi128_si512(sum);
        four = dot(four, _mm512_loadu_si512(powers + (left < 64 ? (64 - left) / 16 : 0)));
        __m256i two = _mm512_castsi512_si256(four) ^ _mm512_extracti64x4_epi64(four, 1);
        sum = _mm256_castsi256_si128(two) ^ _mm256_extracti128_si256(two, 1);
    }
    return sum;
}

/* Writes GCM's tag for a header and the encrypted text after it. `counter` is the one before the text's. */
VAES static void write_tag(u8 tag[16], const round_keys *keys, const u8 counter[16], const u8 *packet, int header,
                           int text) {
    block powers[8] = {0}, hash_key = first_of(each_reversed(encrypted(keys, (blocks){0})));
    u128 doubled = (u128)hash_key << 1 ^ ((u128)hash_key >> 127) * ((u128)0xc2 << 120 | 1);
    powers[3] = (block)doubled;
    for (int i = 2; i >= 0; i--) powers[i] = first_of(dot(four_of(powers[i + 1]), four_of(powers[3])));
    u64 bits[] = {__builtin_bswap64(8ULL * header), __builtin_bswap64(8ULL * text)};
    block sum = hash_on(hash_on((block){0}, powers, packet, header), powers, packet + header, text);
    sum = hash_on(sum, powers, (const u8 *)bits, sizeof bits);
    blocks pad = encrypted(keys, four_of(_mm_loadu_si128((const block *)counter)));
    _mm_storeu_si128((block *)tag, first_of(each_reversed(four_of(sum)) ^ pad));
}
