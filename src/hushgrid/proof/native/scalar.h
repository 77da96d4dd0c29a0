/* The numbers that multiply points, and sums of their products. Only `is_under_q`, `public_mod_q` and
 * `signed_tally_mod_q` branch on a value. */
#pragma once
#include "base.h"

enum { SCALAR_BYTES = 32, TALLY_WORDS = 10 };

/* A number of 256 bits, lowest word first. Where a function says so, it is in two's complement. */
typedef struct {
    u64 word[4];
} scalar;

/* The group's order, q = 2^252 + 27742317777372353535851937790883648493. */
static const scalar Q = {{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1ULL << 60}};

INLINE scalar scalar_of(u128 value) { return (scalar){{(u64)value, (u64)(value >> 64)}}; }

INLINE scalar read_scalar(const u8 *bytes, size_t size) {
    scalar s = {{0}};
    memcpy(&s, bytes, size);
    return s;
}

/* Subtracts `b` from `a` modulo 2^256, and returns the borrow. */
INLINE u64 subtract(scalar *a, scalar b) {
    u64 borrow = 0;
    UNROLLED for (int i = 0; i < 4; i++) {
        u128 difference = (u128)a->word[i] - b.word[i] - borrow;
        a->word[i] = (u64)difference;
        borrow = (u64)(difference >> 64) & 1;
    }
    return borrow;
}

INLINE bool is_under_q(scalar a) { return subtract(&a, Q); }

/* Returns a - b modulo q. Both are under q. */
INLINE scalar sub_mod_q(scalar a, scalar b) {
    u64 is_negative = mask_of(subtract(&a, b));
    u128 carry = 0;
    UNROLLED for (int i = 0; i < 4; i++) {
        carry += (u128)a.word[i] + (Q.word[i] & is_negative);
        a.word[i] = (u64)carry;
        carry >>= 64;
    }
    return a;
}

/* Writes all `a_words + b_words` words of the product. */
INLINE void multiply(u64 *product, const u64 *a, int a_words, const u64 *b, int b_words) {
    UNROLLED for (int i = 0; i < a_words; i++) {
        u64 carry = 0;
        UNROLLED for (int j = 0; j < b_words; j++) {
            u128 sum = (u128)a[i] * b[j] + (i ? product[i + j] : 0) + carry;
            product[i + j] = (u64)sum;
            carry = (u64)(sum >> 64);
        }
        product[i + b_words] = carry;
    }
}

/* A running sum. Column i counts multiples of 2^(64 i), and is wide enough that carries can wait. */
typedef struct {
    u128 column[TALLY_WORDS];
} tally;

INLINE void tally_add(tally *sum, const u64 *words, int count) {
    UNROLLED for (int i = 0; i < count; i++) sum->column[i] += words[i];
}

INLINE void tally_product(tally *sum, const u64 *a, int a_words, const u64 *b, int b_words) {
    u64 product[TALLY_WORDS];
    multiply(product, a, a_words, b, b_words);
    tally_add(sum, product, a_words + b_words);
}

/* Writes the sum as `count` words. It has nothing in its columns from `count - 1` on. */
INLINE void tally_words(u64 *words, const tally *sum, int count) {
    u128 carry = 0;
    UNROLLED for (int i = 0; i < count; i++) {
        carry += i < TALLY_WORDS ? sum->column[i] : 0;
        words[i] = (u64)carry;
        carry >>= 64;
    }
}

/* Returns a number of three or more words modulo q. After the top three, it takes in 32 bits at a time.
 * What then lies above 2^252 comes off as a multiple of q - 2^252. */
static scalar words_mod_q(const u64 *words, int count) {
    scalar r = {{words[count - 3], words[count - 2], words[count - 1]}};
    for (int half = 2 * (count - 3) - 1; half >= 0; half--) {
        const u64 *w = r.word;
        u64 next = (u32)(words[half / 2] >> 32 * (half % 2)), top = w[3] >> 28;
        scalar low = {{w[0] << 32 | next, w[1] << 32 | w[0] >> 32, w[2] << 32 | w[1] >> 32,
                       (w[3] << 32 | w[2] >> 32) & (Q.word[3] - 1)}};
        scalar excess = {{0}};
        multiply(excess.word, &top, 1, Q.word, 2);
        r = sub_mod_q(low, excess);
    }
    return r;
}

static scalar tally_mod_q(const tally *sum) {
    u64 words[TALLY_WORDS + 1];
    tally_words(words, sum, TALLY_WORDS + 1);
    return words_mod_q(words, TALLY_WORDS + 1);
}

/* The same for a sum that is no secret. It skips the leading zeros. */
static scalar public_mod_q(const tally *sum) {
    u64 words[TALLY_WORDS + 1];
    int count = TALLY_WORDS + 1;
    tally_words(words, sum, count);
    while (count > 3 && !words[count - 1]) count--;
    return words_mod_q(words, count);
}

/* A running sum that is `plus` less `minus`. */
typedef struct {
    tally plus, minus;
} signed_tally;

static scalar signed_tally_mod_q(const signed_tally *sum) {
    return sub_mod_q(public_mod_q(&sum->plus), public_mod_q(&sum->minus));
}

/* Turns 64 random bytes into a uniform number modulo q. */
enum { SCALAR_DRAW_BYTES = 64 };
static scalar drawn_scalar(const u8 bytes[SCALAR_DRAW_BYTES]) {
    u64 words[8];
    memcpy(words, bytes, sizeof words);
    return words_mod_q(words, 8);
}

/* Returns the signed digit of `width` bits that starts at bit `at`, from -2^(width - 1) to 2^(width - 1).
 * A digit whose top bit is set counts as negative, and the next one makes up for that (Booth's recoding). */
INLINE int digit_of(const scalar *s, int at, int width) {
    int from = at - 1, i = from / 64;
    if (from >= 256) return 0;
    u64 bits = at == 0 ? s->word[0] << 1 : s->word[i] >> from % 64;
    if (at > 0 && i < 3) bits |= s->word[i + 1] << 1 << (63 - from % 64);
    int half = 1 << (width - 1), window = (int)(bits >> 1 & (2 * half - 1));
    return window - 2 * (window & half) + (int)(bits & 1);
}
