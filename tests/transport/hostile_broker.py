"""`python -m tests.transport.hostile_broker FOLDER SHARE`: a rogue broker with a real server's keys.

It appends all that it carries to `FOLDER/seen`. To `SHARE` of the messages it does one misdeed or another.
So that even a short run has some, it also forges and repeats the first that is sealed on each path.
"""

import asyncio
import contextlib
import json
import random
import ssl
import sys
from pathlib import Path

from hushgrid.system.addresses import parse_address
from hushgrid.transport.session import PART


class HostileBroker:
    def __init__(self, folder: Path, share: float) -> None:
        self._share = share
        self._draw = random.Random(1)
        self._inboxes: dict[bytes, asyncio.StreamWriter] = {}
        self._history: list[tuple[bytes, bytes]] = []
        self._abused: set[bytes] = set()
        self._seen = (folder / "seen").open("ab", buffering=0)
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._tls.load_cert_chain(folder / "broker.crt", folder / "broker.key")
        self._address = parse_address(json.loads((folder / "nats.conf").read_text())["listen"])

    async def serve(self) -> None:
        await (await asyncio.start_server(self._serve_client, *self._address)).serve_forever()

    async def _serve_client(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            writer.write(b"INFO {}\r\n")
            await writer.start_tls(self._tls)
            while words := (await reader.readline()).split():
                if words[0] == b"PING":
                    writer.write(b"PONG\r\n")
                elif words[0] == b"SUB" and not words[1].endswith(b".guard"):  # it has no guard
                    self._inboxes[words[1].split(b".")[1]] = writer
                elif words[0] == b"PUB":
                    self._carry(words[1], (await reader.readexactly(int(words[2]) + 2))[:-2])

    def _carry(self, subject: bytes, payload: bytes) -> None:
        draw = self._draw
        self._seen.write(payload)
        self._history.append((subject, payload))
        if payload.startswith(PART) and subject not in self._abused:
            self._abused.add(subject)
            self._deliver(subject, payload[:-1] + bytes([payload[-1] ^ 1]))
            self._deliver(subject, payload)
        if draw.random() >= self._share:
            return self._deliver(subject, payload)
        prefix, receiver, sender = subject.split(b".", 2)  # a beacon's has one more word
        match draw.choice(["rewrite", "truncate", "delay", "replay", "reflect", "misdirect"]):
            case "rewrite":
                rewritten = bytearray(payload)
                rewritten[draw.randrange(len(payload))] ^= 1 << draw.randrange(8)
                return self._deliver(subject, rewritten)
            case "truncate":
                return self._deliver(subject, payload[: draw.randrange(len(payload))])
            case "delay":
                asyncio.get_running_loop().call_later(0.05, self._deliver, subject, payload)
                return None
            case "replay":
                self._deliver(*draw.choice(self._history))
            case "reflect":
                self._deliver(b".".join([prefix, sender, receiver]), payload)
            case "misdirect":
                self._deliver(draw.choice(self._history)[0], payload)
        return self._deliver(subject, payload)

    def _deliver(self, subject: bytes, payload: bytes | bytearray) -> None:
        writer = self._inboxes.get(subject.split(b".")[1])
        if writer and not writer.is_closing():
            writer.write(b"MSG %b 1 %d\r\n%b\r\n" % (subject, len(payload), payload))


if __name__ == "__main__":
    asyncio.run(HostileBroker(Path(sys.argv[1]), float(sys.argv[2])).serve())
