# H9: callers, a charger or a broker could use up a home's memory and disk

Status: fixed

**How it showed.** 600 silent callers on the `wss://` port cost 600 descriptors and 180 MB. A charger's answers to calls never made were all kept. One MQTT packet with a wildcard in its topic
wrote 8 MB of log in 5 s. Looking further, we found that:

- 64 idle callers locked the charger out, and callers at several addresses locked the owner out of the page;
- each bad request to the charger's port wrote to the log;
- nothing limited the pongs that a charger left unread, or the size of the MQTT payloads in our queue, and a charger could compress its messages.

**Cause.** Callers were counted only after TLS, and the newest was refused. The libraries keep and log whatever they are sent.

**Fix.** `system/listener.py` counts callers as they are accepted, for the charger's port and the page alike, and drops the oldest from the busiest address. A charger that has given its password is never dropped.
An answer is kept only if it is awaited. A connection ends if its request passes 64 kB, or if it reads nothing. Compression is off. The libraries' logs are silent, and ours warns once in 10 s.
An MQTT connection that has failed is closed at once, and a payload is cut short before it is queued.

**Test.** `tests/devices/test_floods.py`.

**Failed attempt.** Counting alone left 229 MB of growth under 6,000 callers, on the page too: asyncio's 256 kB TLS buffers wait for the garbage collector. With 16 kB buffers it is 58 MB.

**Cost.** We use private parts of `aiomqtt`, and one setting of asyncio's; the tests show if they change. TLS handshakes have no limit on CPU.

An independent attack sent 3,000 callers with 56 kB of headers each, from 200 addresses, at a real agent. It grew by 69 MB, and a charger on `ocpp-rpc` stayed steered and could reconnect.
One MQTT packet of up to 256 MB was still kept whole. All but its start is now dropped as it is read (`not_read_whole`).
