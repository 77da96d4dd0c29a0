# Links: how frames cross TLS

Hosts trade gigabytes in a pass, on the same thread that does their arithmetic, and a coordinator has
thousands of links that carry almost nothing. All figures are from one 32-core virtual machine (AMD EPYC,
Python 3.11.7, OpenSSL 3.0.19), over loopback, from single runs. Other work shared the machine; where the load
was high it is noted. Repeats differed by up to 30%.

## Which transport

`benchmarks/alternatives/tls_transports.py`, on an idle machine. MB/s for a core, both ends counted, with
AES-256-GCM and (in brackets) AES-128-GCM:

| frame | 20 kB | 500 kB | 4 MB |
|---|---|---|---|
| uvloop's TLS transport, `BufferedProtocol` | 411 (419) | 433 (448) | 428 (450) |
| `SSLSocket` with `recv_into` | 323 (425) | 452 (429) | 392 (424) |
| the same under `TCP_CORK` | 366 (354) | 451 (467) | 442 (383) |
| `SSLObject` on memory buffers, 256 kB a system call | 413 (433) | 486 (579) | 428 (382) |

I expected a clear winner, and there is none: the cipher is over half of the cost. With no socket at all,
sealing takes 0.56 ms a MB and opening 0.62, of about 2.2 in all. The two copies through memory buffers take 0.06.

So the choice fell on control, and on the memory buffers, which were never slower with AES-256. With them a
`send` writes to the socket before it returns, which matters when the next turn of the loop is 100 ms away,
and only one chunk of a large frame is ever held encrypted. uvloop remains as the selector and for timers.

AES-128 was 13% faster than AES-256 in `openssl speed` and lost in the noise on a link. Python 3.11 can only
choose it through `OPENSSL_CONF`, so links keep the default. Kernel TLS was not available to try. The OpenSSL
inside the `cryptography` wheel sealed at 3.7 GB/s against 2.1, but using it means writing a record layer of
our own, and we don't.

The product's links, with encoding and decoding (`benchmarks/transport/link_throughput.py`, idle machine):

| frame | 100 B | 5 kB | 20 kB | 500 kB | 4 MB |
|---|---|---|---|---|---|
| MB/s a core | 4 | 142 | 291 | 431 | 428 |
| CPU a frame, both ends | 27 µs | 35 µs | 69 µs | 1.2 ms | 9.4 ms |

Frames of 30 MB ran at 200 to 240 MB/s, in short runs that include first touching their memory. A gigabyte
costs about 2.3 core-seconds, and the way to spend less is to send less.

Variations, run side by side, in MB/s a core:

| | 5 kB | 500 kB | 4 MB | 30 MB |
|---|---|---|---|---|
| as built | 129 | 458 | 304 | 199 |
| without `mallopt` | 117 | 280 | 314 | 240 |
| 64 kB chunks | 115 | 439 | 337 | 210 |
| 1 MB chunks | 125 | 485 | 343 | 185 |
| CUBIC in place of BBR | 127 | 346 | 332 | 209 |

Keeping freed buffers (`mallopt`) pays at 500 kB and showed no gain above that. The chunk size hardly
matters, so links to a coordinator use 32 kB: OpenSSL's memory buffers never shrink, and it has thousands.

## Many links

`benchmarks/transport/many_links.py` has every host dial at once, as after a coordinator's restart. The first run took
4.9 ms of the coordinator's CPU for each handshake: 52 s for 10,000 hosts. I suspected certificate parsing. The
profile showed generic elliptic-curve arithmetic instead: this system's OpenSSL config prefers P-384. One end of
a handshake, in memory: 4.3 ms with that default, 1.3 with P-256, 1.2 with X25519. Links now ask for X25519,
where Python can name it ([Debian 12's can't](stock-machine.md)).

After that, with a load of 35 to 65 on the 32 cores:

| hosts | all connected | CPU a handshake | memory a link | one message to each host and back | CPU a host for that |
|---|---|---|---|---|---|
| 1,000 | 1.9 s | 1.6 ms | 28 kB | 54 ms | 47 µs |
| 10,000 | 18 s | 1.7 ms | 26 kB | 720 ms | 61 µs |

Hosts hold a link to every coordinator, so a change of leader needs no handshake. The message's cost is
paid on one thread, and is what will limit a single coordinator first.

## Dead links

A heartbeat between processes can't tell a stalled peer from a dead one, so liveness is left to the kernel:
keepalives after 2 s, and `TCP_USER_TIMEOUT` of 8 s. A process stopped for 5 s keeps its link (a test). With
all packets dropped by nftables while a host sent ten frames a second:

| cut for | noticed after | frames flow again, after healing | the same without `TCP_RTO_MAX_MS` |
|---|---|---|---|
| 4 s | link kept | 0.6 s | 2.5 s |
| 7 s | link kept | 0.6 s | 1.3 s, on a new link |
| 12 s | 8.4 s | 0.9 s | |
| 20 s | 8.4 s | 0.6 s | |

## Hostile bytes

`benchmarks/transport/fuzz_frames.py` gives each frame to the framing and to the decoders of messages, records and
directories. Its first 20,000 frames found one fault: a record with a corrupt `left_out` bitmap parsed, and
raised later when the bitmap was read. `parse_record` now refuses it. Then 1,000,000 frames (seed 0) ran in 52 s and 43 MB
with no crash or hang; 56,765 passed as messages, 24,092 as records and 14,050 as directories.

The fuzzer's frames are small, and missed a worse one that I found by reading: a valid 10 MB `RecoveryReply` that listed
five million empty arrays took 10 s and 1.7 GB to decode. Lists in messages now have a greatest length, which is
checked first, and that frame is refused in 0.1 ms.
