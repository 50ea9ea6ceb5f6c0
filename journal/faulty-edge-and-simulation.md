# Testing against a faulty edge

## Where faults are injected

The shipped binary may have no fault injection, and a second relay would test code that nobody runs.

| Option | Verdict |
|---|---|
| A TCP proxy before a real edge | Flips, drops, reorders, replays and truncates records. It cannot send wrong content under correct encryption, which is the one thing that the granted key adds |
| A proxy on the link that rewrites Splice frames | Needs an origin's credential, which a faulty edge lacks, and does not reach digest mode or peer fill |
| The real relay and cache as a library, with a lying `ContentSource`, behind the TCP proxy | Chosen. Eight faults apply alike to relayed records, digest-mode streams and peer fill |

A fault at a fixed position of each connection proves little, because wget, apt and Chromium resume and would finish with the right file. The fault therefore stays on across connections. Each test also checks that the fault was applied, and that the same client succeeds without it.

All ten clients failed under every fault that applies to them, with a correct prefix or no output. apt and dnf failed in TLS, before their own hash checks.

## Key isolation

A search that finds nothing may be looking for the wrong bytes. The test therefore expects an exact set: the content and the four split connections' encryption keys must be found in the edge's link traffic and memory, and nothing else. The same search must find the private keys and other session keys in the origin's memory. It covers raw, reversed, HMAC-padded, hexadecimal and decimal forms, but not HMAC's precomputed hash states.

## Simulation

The real origin and edge engines and OpenSSL clients run on a virtual clock, with edge-triggered sockets, cache misses and byte streams cut at random. Two things stood in the way:

- ECDSA signatures vary in length, which would shift every later cut. The simulated site has an RSA certificate, and a test compares the traces of two runs of one seed.
- Only a read barrier can create a `FreshState`. Rather than add a constructor for tests, a real one-origin catalog commits each version beforehand.

200 further seeds of each of seven scenarios found no defect.

## Fuzzing

Six targets ran under libFuzzer for 60 s each: frames 6.5 million inputs, HTTP requests 5.5 million, manifests 3.0 million, snapshots 1.0 million, CIDR maps 0.9 million and verified streams 44,000. None made the product panic.

The one finding was a wrong assumption of the snapshot target: that whatever loads can be saved and loaded again. A mutated snapshot with well-formed but contradictory records loads, and its saved copy is refused. The parser leaves integrity to its caller, so the target then checked only that such a state causes no panic. The assertion was [restored later](bugs/t6-weakened-checks.md).
