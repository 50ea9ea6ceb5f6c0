# Review of open descriptors, sealed links and the handshake's primitives

A model that did not write these mechanisms read them and ran them on real processes. It found no wrong or stale byte, and no
exposed or reused key. It found [X410](bugs/x410-silent-home-keeps-open-descriptor.md) and
[H411](bugs/h411-taken-down-download-waits-for-dead-origin.md).

## What was run

| Mechanism | Test | Result |
|---|---|---|
| Open descriptors | Five runs of 70 s with 16 pipelining clients, curl, wget and urllib, a publish every 3 s, and 50 kills, pauses, restarts and link resets. Two runs had nodes of release 0.4.0 | About 7,900 responses, none wrong or stale. No program exited with 0 on a cut. With only new edges and homes, 13 bodies were cut, each begun less than 0.5 s before a fault, or after it |
| | A kill 3 s into 11 kinds of response: 500 ranges, chunked, HTTP/1.0, half-closed, and before a malformed request, a listing or 2,000 requests | All complete, and every descriptor released |
| | A sole origin loses its descriptors under 10 kinds of unread pipeline: chunked, multipart, `HEAD`, 404, and a body that resembles a head | Each ends between responses. A complete `HEAD` at the queue's end is withheld too, which costs a retry |
| | A takedown and then a kill or pause of the home; a revocation after a move | The client fails, and has only a prefix of the content |
| Sealed links | A proxy passes the switch byte by byte, divides every record, and replays, drops, reflects, alters or truncates one, or inserts a marker, in each direction | The link ends, and no response is wrong |
| | The fuzz target `sealed_records`, 2.2 million inputs | No failure |
| Barrier frames | A proxy isolates an origin during a publish, and answers its probes with an old reply, another connection's, or the probe | 503 for all 15 requests |
| The omitted ping | An origin pauses after connections that it has closed | The next request takes at most 0.4 s |
| X25519 and the PRF | An independent client sends 1,800 keys in bursts of 1 to 70: ordinary, non-canonical, of low order, and divided between records | Each Finished verifies, and each low-order key gets `illegal_parameter`. No share, random or IV repeats |
| | The same with 75 keys under QEMU's Haswell, which has no AVX-512. Valgrind cannot run an origin: it crashes in rustix's vDSO lookup | The same |
| | The disassembly of the ladders and the inversion, in a release build without LTO | Branches only on loop counters and the batch's length; no masked memory operand |

## What was only read

- **One plaintext per sequence number.** `Stream::share` lists the stream's own queue, which only grows. A wrong length could misplace the edge's index, but not change a record.
- **A hostile edge's descriptors.** `Connection: close` already gave it one for any file, and both kinds use one share of the table.
- **The block cache.** A layout's class is the same on every thread, and `realloc` keeps a block only within its class. Both uses of `set_len` cover only bytes that a call has just written.
- **Limb bounds.** A product's limbs are below 2^60.1, so subtracting one from 1024 times the prime cannot underflow.
- **A forced fallback to `GetPosition`.** A reset after `ServeBarrier` makes an origin treat its peer as release 0.4.0. It then overestimates what that peer has acknowledged, which only makes a barrier wait.
- **The key isolation test.** Its recorder forwards only what it has recorded, and the test fails unless it finds each server write key there.

`tls.vectorized_ecdsa`, which is off, was not examined.
