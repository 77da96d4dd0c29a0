/* The curve of Ed25519, -x^2 + y^2 = 1 + d x^2 y^2, in extended coordinates. Its one addition law has no
 * special cases, and also doubles. A point travels as x and y, so that reading one takes no square root. */
#pragma once
#include "field.h"

enum { POINT_BYTES = 64 };

/* The point (x/z, y/z), with t = xy/z. All four are reduced. */
typedef struct {
    field x, y, z, t;
} point;

/* A point that is ready to be added: y + x, y - x and 2dxy, with z = 1. */
typedef struct {
    field sum, difference, product;
} addend;

static const point IDENTITY = {{{0}}, {{1}}, {{1}}, {{0}}};
static const field TWO_D = {{1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903}};
static const field ROOT_OF_MINUS_ONE = {
    {1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133}};

/* Adds to `p` a point that is given by y + x and y - x, where c = 2d t t' and d = 2 z z'. */
INLINE void add_parts(point *p, field sum, field difference, field c, field d) {
    field a = field_mul(field_sub(p->y, p->x), difference);
    field b = field_mul(field_add(p->y, p->x), sum);
    field e = field_sub(b, a), f = field_sub(d, c), g = field_add(d, c), h = field_add(b, a);
    *p = (point){field_mul(e, f), field_mul(g, h), field_mul(f, g), field_mul(e, h)};
}

static void add_addend(point *p, const addend *q) {
    add_parts(p, q->sum, q->difference, field_mul(p->t, q->product), field_add(p->z, p->z));
}

static void add_point(point *p, const point *q) {
    field c = field_mul(field_mul(p->t, q->t), TWO_D);
    field d = field_mul(p->z, field_add(q->z, q->z));
    add_parts(p, field_add(q->y, q->x), field_sub(q->y, q->x), c, d);
}

static void double_point(point *p, int times) {
    while (times--) add_point(p, p);
}

INLINE addend negated(const addend *q) {
    return (addend){q->difference, q->sum, field_carry(field_sub(FIELD_ZERO, q->product))};
}

INLINE addend addend_of(field x, field y, field xy) {
    return (addend){field_carry(field_add(y, x)), field_carry(field_sub(y, x)), field_mul(xy, TWO_D)};
}

static void write_point(u8 bytes[POINT_BYTES], const point *p) {
    field inverse = field_invert(p->z);
    field_write(bytes, field_mul(p->x, inverse));
    field_write(bytes + 32, field_mul(p->y, inverse));
}

typedef enum { NOT_A_POINT, SMALL_ORDER, LARGE_ORDER } point_kind;

static point_kind read_point(addend *q, const u8 bytes[POINT_BYTES]) {
    field x, y;
    if (!field_read(&x, bytes) || !field_read(&y, bytes + 32)) return NOT_A_POINT;
    field xx = field_mul(x, x), yy = field_mul(y, y), xy = field_mul(x, y);
    *q = addend_of(x, y, xy);
    field left = field_sub(yy, field_add(xx, FIELD_ONE));
    if (!field_is_zero(field_sub(field_add(left, left), field_mul(q->product, xy)))) return NOT_A_POINT;
    /* The points of order 1, 2 and 4 have xy = 0, and those of order 8 have x^2 + y^2 = 0. */
    return field_is_zero(xy) || field_is_zero(field_add(xx, yy)) ? SMALL_ORDER : LARGE_ORDER;
}

/* Decodes a public point as RFC 8032 does: y, with the parity of x in the top bit. */
static bool decompress(point *p, const u8 bytes[32]) {
    u8 y_bytes[32];
    field y;
    memcpy(y_bytes, bytes, 32);
    y_bytes[31] &= 127;
    if (!field_read(&y, y_bytes)) return false;
    /* x^2 = u/v, with both doubled because we keep 2d. The candidate is u (uv)^((p - 5)/8). */
    field yy = field_mul(y, y), two = {{2}};
    field u = field_carry(field_sub(field_add(yy, yy), two)), v = field_add(field_mul(TWO_D, yy), two);
    field x = field_mul(u, field_power(field_mul(u, v)));
    if (!field_is_zero(field_sub(square_and_mul(x, 1, v), u))) x = field_mul(x, ROOT_OF_MINUS_ONE);
    if (!field_is_zero(field_sub(square_and_mul(x, 1, v), u))) return false;
    if ((field_canonical(x).limb[0] & 1) != (u64)(bytes[31] >> 7)) {
        if (field_is_zero(x)) return false;
        x = field_carry(field_sub(FIELD_ZERO, x));
    }
    *p = (point){x, y, FIELD_ONE, field_mul(x, y)};
    return true;
}
