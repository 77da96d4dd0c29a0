/* A home's TCP connection to its broker, from the dial to a stream of plain bytes each way. */
#pragma once
#include <errno.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "agenda.h"
#include "tls.h"

/* A broker says one line before TLS. An abandoned socket is open, but nobody reads it. */
typedef enum { CLOSED, AWAITING_GREETING, SHAKING_HANDS, OPEN, ABANDONED } phase;

typedef struct {
    phase phase;
    int socket;
    bool is_blocked; /* the socket has not taken all that was written */
    tls tls;
    bytes unsent, sealed, received;
} connection;

static int poller;

static void watch(connection *c, int operation) {
    struct epoll_event wanted = {EPOLLIN | (c->is_blocked ? EPOLLOUT : 0), {.ptr = c}};
    epoll_ctl(poller, operation, c->socket, &wanted);
}

/* Nothing more passes, and the broker sees no end. */
static void abandon(connection *c) {
    if (c->phase == CLOSED || c->phase == ABANDONED) return;
    watch(c, EPOLL_CTL_DEL);
    end_handshake(&c->tls);
    clear(&c->unsent);
    clear(&c->sealed);
    clear(&c->received);
    c->phase = ABANDONED;
    c->is_blocked = false;
}

/* It resets the connection, so that the port is free at once. */
static void hang_up(connection *c) {
    if (c->phase == CLOSED) return;
    abandon(c);
    setsockopt(c->socket, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    close(c->socket);
    c->phase = CLOSED;
}

/* The kernel picks the port, and uses each once for every broker. Returns false, and leaves `errno` set. */
static bool dial(connection *c, const struct addrinfo *broker) {
    hang_up(c);
    if ((c->socket = socket(broker->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) < 0) return false;
    c->phase = AWAITING_GREETING;
    setsockopt(c->socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    setsockopt(c->socket, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(c->socket, SOL_SOCKET, SO_TIMESTAMPNS, &(int){1}, sizeof(int));
    if (connect(c->socket, broker->ai_addr, broker->ai_addrlen) && errno != EINPROGRESS) return false;
    watch(c, EPOLL_CTL_ADD);
    return true;
}

/* A socket that has failed shows that when it is next read. */
static void send_unsent(connection *c) {
    ssize_t sent = send(c->socket, c->unsent.data, c->unsent.size, MSG_NOSIGNAL);
    if (sent > 0) drop_front(&c->unsent, sent);
    if (c->is_blocked != (c->unsent.size > 0)) {
        c->is_blocked = !c->is_blocked;
        watch(c, EPOLL_CTL_MOD);
    }
}

/* The bytes are lost unless the connection is open. */
static void write_plain(connection *c, const void *data, size_t size) {
    if (c->phase != OPEN) return;
    seal_records(&c->tls, &c->unsent, APPLICATION_DATA, data, size);
    if (!c->is_blocked) send_unsent(c);
}

/* As `recv`. It moves `came_at` back to when the kernel had the last of these bytes. */
static ssize_t receive(int socket, u8 *into, size_t room, double *came_at) {
    struct {
        struct cmsghdr header;
        struct timespec at;
    } stamp;
    struct msghdr message = {.msg_iov = &(struct iovec){into, room}, .msg_iovlen = 1, &stamp, sizeof stamp};
    ssize_t size = recvmsg(socket, &message, 0);
    if (size > 0 && message.msg_controllen)
        *came_at = fmin(*came_at, stamp.at.tv_sec + stamp.at.tv_nsec * 1e-9 - wall_less_monotonic_s);
    return size;
}

/* Goes on with the handshake, or adds to `received`. Returns why the connection has failed, or NULL. */
static const char *read_some(connection *c, double *came_at) {
    static u8 chunk[1 << 16];
    ssize_t size = receive(c->socket, chunk, sizeof chunk, came_at);
    if (size < 0) return errno == EAGAIN ? NULL : strerror(errno);
    if (size == 0) return "it hung up";
    if (c->phase == AWAITING_GREETING) {
        if (chunk[size - 1] != '\n') return NULL;
        say_hello(&c->tls, &c->unsent);
    } else {
        append(&c->sealed, chunk, size);
        if (c->phase == OPEN) return open_records(&c->tls, &c->sealed, &c->received) ? NULL : "a TLS record is forged";
        if (!shake_hands(&c->tls, &c->sealed, &c->unsent)) return "the TLS handshake failed";
    }
    c->phase = c->tls.handshake ? SHAKING_HANDS : OPEN;
    if (c->unsent.size) send_unsent(c);
    return NULL;
}
