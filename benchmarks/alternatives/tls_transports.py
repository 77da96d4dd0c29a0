"""Ways to move frames over mutual TLS 1.3 from Python, by MB/s for each core, both ends counted.

    python benchmarks/alternatives/tls_transports.py

The product's own link is measured by benchmarks/transport/link_throughput.py. To compare ciphers, run this
with OPENSSL_CONF naming a file that sets `Ciphersuites = TLS_AES_128_GCM_SHA256`.
"""

import asyncio
import os
import socket
import ssl
import tempfile
from pathlib import Path

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.authority import Authority
from hushgrid.fleet.identity import Identity
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer

TOTAL_BYTES = 600_000_000
CHUNK_BYTES = 1 << 18


class Sink(asyncio.BufferedProtocol):
    def __init__(self, size):
        self.frame, self.filled, self.left = memoryview(bytearray(size)), 0, TOTAL_BYTES
        self.done, self.room = asyncio.Event(), asyncio.Event()
        self.room.set()
        self.pause_writing, self.resume_writing = self.room.clear, self.room.set

    def get_buffer(self, hint):
        return self.frame[self.filled :]

    def buffer_updated(self, size):
        self.filled, self.left = (self.filled + size) % len(self.frame), self.left - size

    def connection_lost(self, error):
        self.done.set()


def uvloop_transport(tcp, context, sending, size):
    async def run():
        loop, sink = asyncio.get_running_loop(), Sink(size)
        if not sending:
            await loop.connect_accepted_socket(lambda: sink, tcp, ssl=context)
            return await sink.done.wait()
        transport, _ = await loop.create_connection(lambda: sink, sock=tcp, ssl=context, server_hostname="x")
        frame = os.urandom(size)
        for _ in range(TOTAL_BYTES // size):
            transport.write(frame)
            await sink.room.wait()
        transport.close()
        await sink.done.wait()

    uvloop.run(run())


def ssl_socket(tcp, context, sending, size, cork=False):
    tls, frame = context.wrap_socket(tcp, server_side=not sending), memoryview(bytearray(os.urandom(size)))
    for _ in range(TOTAL_BYTES // size):
        if sending and cork:
            tls.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        done = 0
        while done < size:
            done += tls.send(frame[done:]) if sending else tls.recv_into(frame[done:])
        if sending and cork:
            tls.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def corked_ssl_socket(tcp, context, sending, size):
    ssl_socket(tcp, context, sending, size, cork=True)


def memory_bio(tcp, context, sending, size):
    sealed_in, sealed_out = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(sealed_in, sealed_out, server_side=not sending)
    frame, scratch = memoryview(bytearray(os.urandom(size))), memoryview(bytearray(CHUNK_BYTES))
    while tls.version() is None:
        try:
            tls.do_handshake()
        except ssl.SSLWantReadError:
            tcp.sendall(sealed_out.read())
            sealed_in.write(scratch[: tcp.recv_into(scratch)])
    tcp.sendall(sealed_out.read())
    for _ in range(TOTAL_BYTES // size):
        done = 0
        while done < size and sending:
            done += tls.write(frame[done : done + CHUNK_BYTES])
            tcp.sendall(sealed_out.read())
        while done < size:
            try:
                done += tls.read(size - done, frame[done:])
            except ssl.SSLWantReadError:
                sealed_in.write(scratch[: tcp.recv_into(scratch)])


def measure(way, identity, size):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ends = [socket.create_connection(listener.getsockname()), listener.accept()[0]]
    children = []
    for tcp, sending in zip(ends, (True, False), strict=True):
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if (child := os.fork()) == 0:
            way(tcp, identity.dialling if sending else identity.answering, sending, size)
            os._exit(0)
        children.append(child)
        tcp.close()
    return TOTAL_BYTES / 1e6 / sum(sum(os.wait4(child, 0)[2][:2]) for child in children)


def main():
    authority, key, peer = Authority.create(), Ed25519PrivateKey.generate(), Peer("host", 0)
    with tempfile.TemporaryDirectory() as folder:
        write_keys(Path(folder), authority, authority.issue(peer, key.public_key()), key)
        identity = Identity(Path(folder), peer)
    sizes = (20_000, 500_000, 4_000_000)
    print(f"{'frame bytes':20}", *(f"{size:9}" for size in sizes))
    for way in (uvloop_transport, ssl_socket, corked_ssl_socket, memory_bio):
        print(f"{way.__name__:20}", *(f"{measure(way, identity, size):9.0f}" for size in sizes), flush=True)


if __name__ == "__main__":
    main()
