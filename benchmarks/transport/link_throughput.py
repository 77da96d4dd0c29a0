"""What the real links cost: two host processes send each other frames, a few in flight at a time.

    python benchmarks/transport/link_throughput.py

Prints MB/s for each core, with both ends, encoding and decoding counted, and the cost of one frame.
"""

import os
import resource
import signal
import socket
import tempfile
from pathlib import Path

import numpy as np

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Bid, HandIn
from hushgrid.services.host.config import HostConfig
from hushgrid.services.host.service import serve
from hushgrid.transport.config import Limits, load_config
from hushgrid_testbed.cluster.provision import provision

CASES = (
    (100, 30_000),
    (5_000, 30_000),
    (20_000, 15_000),
    (500_000, 1_000),
    (4_000_000, 150),
    (30_000_000, 20),
)
IN_FLIGHT = 4
PROOF_BYTES = 50_000


class Rally:
    """Returns each frame that it gets, and writes what it has used to a pipe after `frames` of them."""

    def __init__(self, world, other, size, frames, pipe):
        self.world, self.other, self.left, self.pipe = world, other, frames, pipe
        self.message = HandIn(1, 1, Bid(b"", [bytes(min(size, PROOF_BYTES))] * max(1, size // PROOF_BYTES)))
        self.before = None
        world.prepare([other])
        self.serve_at = world.now() + 1.0

    def receive(self, peer, message):
        self.world.send([self.other], self.message)
        self.left -= 1
        if self.left == 0:
            used = resource.getrusage(resource.RUSAGE_SELF)
            os.write(self.pipe, f"{sum(used[:2]) - sum(self.before[:2])} {used.ru_maxrss / 1e3}\n".encode())

    def poll(self):
        self.before = self.before or resource.getrusage(resource.RUSAGE_SELF)
        if self.world.now() >= self.serve_at:
            self.serve_at = float("inf")
            for _ in range(IN_FLIGHT // 2):
                self.world.send([self.other], self.message)
        return 0.1


def measure(folder, size, frames):
    nodes, two = [], np.arange(2, dtype=np.int32)
    for number in range(2):
        with socket.create_server(("127.0.0.1", 0)) as free:
            nodes.append(
                (
                    f"127.0.0.1:{free.getsockname()[1]}",
                    HostConfig(number=number, log_level="error", limits=Limits(frame_bytes=1 << 30)),
                )
            )
    made = provision(folder, Fleet(1, b"seed", 0.0, 1.0, 1, 2, two, two < 0, two >= 0, two), nodes)
    results, pipe = os.pipe()

    def start(number):
        if (child := os.fork()) == 0:
            config = load_config(made.config_path(Peer("host", number)), HostConfig)
            serve(config, lambda world, _: Rally(world, Peer("host", 1 - number), size, frames, pipe))
            os._exit(0)
        return child

    children = [start(number) for number in range(2)]
    with os.fdopen(results) as lines:
        used = np.array([next(lines).split() for _ in children], float)
        for child in children:
            os.kill(child, signal.SIGTERM)
            os.waitpid(child, 0)
    os.close(pipe)
    return used[:, 0].sum() / (2 * frames), used[:, 1].max()


def main():
    print("frame bytes  MB/s a core  CPU µs a frame  peak MB")
    for size, frames in CASES:
        with tempfile.TemporaryDirectory() as folder:
            cpu_s, peak_mb = measure(Path(folder), size, frames)
        print(f"{size:11} {size / cpu_s / 1e6:12.0f} {cpu_s * 1e6:15.0f} {peak_mb:8.0f}", flush=True)


if __name__ == "__main__":
    main()
