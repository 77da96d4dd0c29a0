"""A broker that reads and meddles with what it delivers. It stands before a real one, with its certificate.

usage: meddler.py FOLDER ADDRESS PORT REAL_PORT NODE. FOLDER/misdeed says how to meddle.
What NODE and the first coordinator send goes to FOLDER/seen.
"""

import asyncio
import contextlib
import random
import ssl
import sys
from pathlib import Path

folder, address, port, real_port = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
as_server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
as_server.load_cert_chain(folder / "broker.crt", folder / "broker.key")
as_client = ssl.create_default_context(cafile=folder / "broker-authority.crt")
seen = (folder / "seen").open("ab", 0)


def meddled(message, earlier):
    """A message is its subject, the rest of its first line, and its payload."""
    misdeed, percent = (folder / "misdeed").read_text().split()
    subject, rest, payload = message
    if not payload or random.random() * 100 >= float(percent):
        return [message]
    if misdeed == "flip":
        at = random.randrange(len(payload))
        return [(subject, rest, payload[:at] + bytes([payload[at] ^ 1 << at % 8]) + payload[at + 1 :])]
    other = random.choice(earlier)
    extra = {"duplicate": message, "replay": other, "pose": (*other[:2], payload)}[misdeed]
    return [message, extra]


async def deliver(reader, writer):
    earlier = []
    while line := await reader.readline():
        if not line.startswith(b"MSG "):
            writer.write(line)
            continue
        _, subject, *rest, size = line.split()
        earlier.append((subject, b" ".join(rest), (await reader.readexactly(int(size) + 2))[:-2]))
        if subject.endswith((b".coordinator-0", b"." + sys.argv[5].encode())):
            seen.write(earlier[-1][2])
        for subject, rest, payload in meddled(earlier[-1], earlier):
            writer.write(b"MSG %b %b %d\r\n%b\r\n" % (subject, rest, len(payload), payload))


async def forward(reader, writer):
    while data := await reader.read(1 << 16):
        writer.write(data)


async def serve(from_node, to_node):
    with contextlib.suppress(OSError), contextlib.closing(to_node):
        from_broker, to_broker = await asyncio.open_connection(address, real_port)
        with contextlib.closing(to_broker):
            greeting = await from_broker.readline()
            await to_broker.start_tls(as_client, server_hostname=address)
            to_node.write(greeting)
            await to_node.start_tls(as_server)
            both = [
                asyncio.create_task(x) for x in (deliver(from_broker, to_node), forward(from_node, to_broker))
            ]
            await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)


async def main():
    await (await asyncio.start_server(serve, address, port)).serve_forever()


asyncio.run(main())
