# The origin's TLS library: OpenSSL against BoringSSL

## Problem

The library runs every handshake and decrypts every request. The targets are 1.5x nginx in full ECDSA handshakes per
CPU-second, and under 32 KiB per download. The first version, on vendored OpenSSL 4.1, gave 1.34x on a quiet machine.

## Method

`scripts/benchmark handshakes,4k --splitkey A --splitkey B ... --rounds 15`, with runs of about 0.5 s. The 32-core machine
had a load average of 80 to 115, so only paired ratios mean anything. Cells are the median (range) of per-round ratios.

## Options

| Change | Handshakes | 4 KiB and 304 | Kept |
|---|---|---|---|
| X25519 before P-256 (by default, TLS 1.2 negotiated P-256) | 1.02 (0.91-1.31); 1.11 (0.88-1.25) in an earlier set of 5 | | yes |
| mimalloc also for `malloc` (glibc's allocator was 12% of the profile) | 1.07 (0.78-1.24) | 1.07 (0.93-1.26) | yes |
| Skip the last `SSL_read`, which only reports no data | | 0.95 (0.82-1.16) | no |
| BoringSSL (`boring` 5.7) instead of OpenSSL, both with mimalloc | **1.37** (1.25-1.95) | 1.09 (0.84-1.43) | no |

Against nginx in that set, OpenSSL gave 1.40x (1.00-1.72) and BoringSSL 2.03x (1.46-2.20). A later set of 7 rounds, with
both servers closer to saturation, gave OpenSSL 1.71x (1.31-1.85). OpenSSL is therefore near the target, and BoringSSL
clearly above it.

An OpenSSL handshake with one request spends 14% in X25519 key generation (portable C), 13% in key agreement, 11% in the
signature, 7% in the PRF, 7% in allocation and 5% in system calls. No other single item is large.

With 25,000 slow downloads the origin holds 25.5 KiB for each. The BoringSSL run of that workload was overloaded and
gave no valid figure.

## Decision

OpenSSL stays, although it is slower.

- `boring` needs libclang, cmake, git and a C++ compiler, so `cargo install` would fail on an ordinary Rust machine.
- The two libraries export the same symbols and cannot share a binary. The DNS prober, the load generator and the
  simulation would all have to move.
- At the design's 10,000 handshakes a second, the difference is under one core in a fleet of 128.

`experiments/tls-library/boringssl.patch` builds the other binary. Revisit this if handshakes become the limit.

## Wrong guesses

- The first BoringSSL figures equalled OpenSSL's. The link had failed on duplicate symbols, and the benchmark had run the
  previous binary. That accidental control put the noise of a 5-round median at about 5%.
- AWS-LC, which the links already use, would have removed a library, but it lacks `ECDHE-ECDSA-AES128-SHA256`.
- Avoiding the extra `SSL_read` looked like a sure gain. The request path's profile is flat and sits in trivial accessors,
  which suggests cache misses on the library's objects. The second call finds them cached.
