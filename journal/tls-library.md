# The origin's TLS library: OpenSSL, BoringSSL and AWS-LC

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

`experiments/tls-library/boringssl.patch` builds the other binary from commit e12f600.

## Wrong guesses

- The first BoringSSL figures equalled OpenSSL's. The link had failed on duplicate symbols, and the benchmark had run the
  previous binary. That accidental control put the noise of a 5-round median at about 5%.
- AWS-LC, which the links already use, would have removed a library, but it lacks `ECDHE-ECDSA-AES128-SHA256`.
- Avoiding the extra `SSL_read` looked like a sure gain. The request path's profile is flat and sits in trivial accessors,
  which suggests cache misses on the library's objects. The second call finds them cached.

## Second pass: OpenSSL's handshake on AWS-LC's primitives

The first release measured 1.43x (1.25-1.48) on idle machines. AWS-LC lacks a cipher suite in its TLS stack, but its
cryptographic library, which the binary already links under prefixed symbols, has all the parts that made BoringSSL faster.

- **Client records.** A `split` connection frees its OpenSSL session after the handshake. `EVP_aead_aes_128_cbc_sha*_tls`,
  the constant-time code of AWS-LC's own TLS stack, opens each record. Our part is the 5-byte header and the alerts.
- **A provider.** OpenSSL fetches X25519 and the TLS 1.2 PRF from a built-in provider that calls `aws-lc-rs`. Each
  handshake still generates its own key.

`scripts/benchmark handshakes,4k --rounds 5 -- --threads 4 --duration 1500ms` on 8 reserved cores of a shared Zen 5 guest:

| Build | Handshakes, to nginx | To the row above | `4k`, to the row above |
|---|---|---|---|
| First release | 1.44 (1.29-1.64) | | |
| With AWS-LC opening records | 1.43 (1.35-1.82) | 1.11 (0.87-1.25) | 1.14 (1.07-1.77) |
| And with the provider | **1.79** (1.63-1.90) | 1.21 (0.98-1.33) | 1.03 (0.81-1.06), a control |

On an idle Zen 3 guest the two together took 1.43 (1.36-2.03) to 1.81 (1.39-2.31). Key generation fell from 14% of the
profile to about 5%, and the PRF from 7% to about 2%. Key agreement stayed at 35 µs, although we had expected AWS-LC's
assembly to halve it. What remains is that, the signature (10%), allocation (7%) and OpenSSL's state machine, in which no
function has 2%.

BoringSSL would still be about a tenth faster with ECDSA, and was 27% slower with RSA, which browsers need.

Not built:

- Signing in the provider, which needs EC key import and every signature scheme, for at most 4%.
- Redirecting OpenSSL's internal X25519 symbols with the linker. It is shorter, but depends on private names.

Two facts from OpenSSL's source shaped the provider. Its X25519MLKEM768 fetches "X25519" without the context's property
query, so the process's default query names the default provider. And it does not read ahead, so the bytes after Finished
start at a record boundary. A client that splits its 16-byte Finished over several records would now get `bad_record_mac`;
none of the tested clients does.

Freeing the session also cut an origin's memory per download from 25.9 to 3.6 KiB at 10,000 downloads (one run each).

## Third pass: rustls for the common handshake

On three origins with short connections ([light-load.md](light-load.md)), OpenSSL's own functions had 21% of the samples and
allocation 7%, against 9% for X25519 and the signature. No function of OpenSSL had 0.5%: the cost is the amount of code that
a handshake runs through with cold caches.

rustls has no CBC suites, but its provider interface can express them: it cuts the key block into two keys and two IVs,
exactly where CBC has its MAC keys and encryption keys. The suites protect only the two Finished messages, and the client's
is opened by the same constant-time AWS-LC code as its requests. The master secret comes through `KeyLog`, because secret
extraction has room only for AEAD keys.

rustls gets a ClientHello only if it arrives as one whole record and selects `split` mode with an ECDSA certificate. If
rustls then refuses it (no X25519, an invalid name, no signature algorithms), nothing has been sent and OpenSSL starts over.
RSA stays on OpenSSL, since the signature is most of its cost. The price is two libraries on the path of untrusted input.

By itself the change took `small-files` from 1.06x nginx (0.92-1.12) to 1.25x (1.23-1.43) at 30% load, and from 1.41x
(1.23-1.42) to 1.69x (1.61-1.88) at 80%, in three alternating runs on Zen 3.

Wrong guess: that the order of `kx_groups` is the server's preference. With P-256 in the list, rustls chose it over X25519,
and three tests failed. The list now has X25519 alone.

rustls accepted two first records that OpenSSL refuses: one over 16 KiB, and one with renegotiation data. Both now go to OpenSSL,
which sends the proper alert, so no alert is written by hand.

## Fourth pass: the provider alone

The provider's 1.21x was measured on the ECDSA handshake, which rustls now runs. `experiments/tls-library/measure-provider.patch`
alternates 500 in-memory handshakes with and without it in one process, and prints the medians of the server's time. Five runs on a
busy EPYC guest, in the development profile with optimized libraries; µs with / without:

| Handshake | Runs | Median saving |
|---|---|---|
| `split`, ECDSA, on rustls (a control) | 197/200, 105/103, 173/176, 169/174, 180/182 | 1.5% |
| `split`, RSA (browsers) | 425/434, 384/401, 448/448, 468/468, 529/526 | 0% |
| TLS 1.3, X25519 | 241/249, 154/169, 240/243, 260/264, 210/193 | 1.5% |
| TLS 1.3, X25519MLKEM768 | 261/254, 232/224, 418/400, 381/365, 270/257 | -4% |

No saving exceeds the control's, and the hybrid group, which the provider does not implement, was slower in every run. The provider's
394 lines, mostly `unsafe`, are now `aws-lc-provider.patch`. A first attempt used one process for each build; the control alone then varied from 100 to 216 µs.
