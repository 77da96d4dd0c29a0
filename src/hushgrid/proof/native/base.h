/* The integer types and the few helpers that every other file here uses. */
#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if !defined(__SIZEOF_INT128__) || __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "The proof needs a 64-bit little-endian system, such as x86-64 or AArch64."
#endif

typedef uint8_t u8;
typedef uint32_t u32;
typedef uint64_t u64;
typedef unsigned __int128 u128;
typedef __int128 i128;

#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 20")

/* Returns all ones for 1, and zero for 0. The empty assembly hides from the compiler that there are only
 * two cases. Without it, clang turns a masked choice back into a branch on the secret. */
INLINE u64 mask_of(u64 bit) {
    u64 mask = -bit;
    __asm__("" : "+r"(mask));
    return mask;
}

/* Returns all ones if a < b, and otherwise zero, without a branch. */
INLINE u64 mask_if_less(u64 a, u64 b) { return mask_of(((~a & b) | (~(a ^ b) & (a - b))) >> 63); }

/* Reads a little-endian number of up to 16 bytes, at any alignment. */
INLINE u128 load(const u8 *bytes, size_t size) {
    u128 value = 0;
    memcpy(&value, bytes, size);
    return value;
}
