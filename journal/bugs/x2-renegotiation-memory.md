# X2: renegotiation bypassed flow control and the memory limit

**Found by:** the relay tester (a model).

**Symptom:** One client that repeated an empty ClientHello and read nothing grew an edge by 386 MiB in 40 s. Partial ClientHellos
made an origin hold 6.5 times `admission.connection_memory`.

**Cause:** With `NO_RENEGOTIATION`, OpenSSL buffers the whole message, sends a warning and continues. Its output during a read was
outside every window, and its buffers were not charged.

**Fix:** The session's transport fails at the header of a handshake record once the handshake has ended, before the library
buffers anything. Replies to KeyUpdate, the TLS 1.3 twin, have an allowance that only response bytes refill. Incomplete
handshakes, records and KeyUpdates are charged to the client's prefix, in `split` mode too.

**Rejected or left:** A limit on consecutive records without plaintext was rejected: one byte of plaintext between them defeats
it.

**Cost:** A handshake on OpenSSL counts as 64 KiB instead of 32 KiB while it runs, and takes the budgets' lock twice more. A
client that tries to renegotiate is closed instead of warned.

**Test:** `scripts/test-regressions X2`, whose scripts fail on 0.3.0. `test_key_update_flood.py` and
`test_incomplete_handshakes_exceed_connection_memory.py` are the twins.
