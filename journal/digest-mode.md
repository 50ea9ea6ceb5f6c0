# Digest mode

## Problem

A client without CBC suites must still get the [guarantees](../docs/security.md#guarantees) of `split` mode from an untrusted edge, at a cost to the origin
that does not depend on the file's size.

## What the origin sends

| Option | Result |
|---|---|
| The hash and range in response headers | Cannot describe `multipart/byteranges`, which dnf needs through the proxy |
| A separate endpoint that resolves paths | A second implementation of conditions, ranges and the resume guard |
| The ordinary response, with a JSON manifest as its body (chosen) | The origin's HTTP code is unchanged; its list of body parts is the manifest |

## Tokens

A MAC would let the edge mint tokens, so they are Ed25519 signatures. Signing with the origin's link key
would need no key distribution, but would use a TLS key for a second purpose. Each origin process makes
its own key instead, and heartbeat replies carry the public half. Expiry is counted in the key's age, so
a skewed clock on an edge refuses nobody.

The client cannot know the cluster CA, so the manifest pins the edge's public key. Renewal keeps the key.

## Resuming

The client repeats its first request and compares the hash. No `If-Range` is needed, and a multipart
response resumes like any other. It cannot resume a replaced version, because the origin issues tokens
only for what a path holds now.

## Speed

`splitkey-load bench-digest`, medians of 3 to 5 rounds on a shared 32-core machine.

| Step | Origin / nginx | One 59 kB file, `get` against curl |
|---|---|---|
| First version | 101x | 79 ms against 29 |
| A single origin's consensus thread sleeps when idle (it woke 34 times a second) | 255x | 82 against 29 |
| AWS-LC seeds from the operating system | 262x | 44 against 32; on idle machines 16 against 19 and 20 against 31 |

The origin's figure is its idle cost divided by the transfer time, and says little about digest mode.

The profile of one small download had over half of its samples in AWS-LC's CPU jitter entropy source. The
setting that removes it is in `.cargo/config.toml`, which `cargo install --git` does not read. Another
fifth was the kernel zeroing huge pages for the allocator; disabling them gave 35-39 ms against 48-62 at a
load average of 116, and was not adopted. One later run on the shared machine gave 83 ms against 28 without
the jitter source. Its cause was not found.

The first edge missed its 1.5x. Medians were 1.55, 1.10, 1.56 and 1.40 on the shared machine, and 1.18 and 0.89
on 8-core machines, where eight clients compete with it. In the profile the kernel's send path has about
60%, rustls's copy of the plaintext 15% and AES-GCM 12%; writes average 180 kB. Doubling the TLS and HTTP
buffers to 512 KiB gave 1.38 against 1.40. The kernel here has no kTLS.

Later trials, in edge GB per CPU-second on eight reserved cores of a shared Zen 5 machine. Each value is
the median of two rounds, and the variants alternated.

| Variant | Runs |
|---|---|
| One 256 KiB block per write | 1.33, 1.31, 1.23 |
| A rustls encrypter that reads straight from the cache (`experiments/digest-mode/out-of-place-gcm.patch`) | 1.27, 1.33, 1.38 |
| Writes of 259,000 bytes, which are [four packets](edge-socket-writes.md) | 1.43, 1.62, 1.57 |
| Both | 1.25, 1.31 |
| Writes of 1 MB | 1.31, 1.31 |

Removing the copy gained nothing: AES-GCM rose to 34% of the profile, so the cost had been the cache
misses. The trial of four packets buffered 2 MB of blocks per connection. The shipped version splits
the stream at write boundaries instead, and gave 1.48, 1.67 and 1.34 against 1.48, 1.27 and 1.25 before:
1.70x, 1.84x and 1.46x nginx against 1.67x, 1.40x and 1.35x.

## A wrong guess

A flipped bit was expected to reach the response body as a rustls error. hyper sometimes replaces it with
the text "connection error", so `get` exited with "network failure" instead of "tampering". The first
end-to-end test caught it. The body now waits for the connection's own result.

## A regression that was none

An idle 8-core machine later gave 1.20x nginx. The edge's digest code had not changed since release 0.2.0. Both builds alternated on a shared Zen 5 guest,
in six runs of two rounds each, with images of 128 or 256 MiB:

| | Edge GB per CPU-second | To nginx |
|---|---|---|
| Release 0.2.0 | 1.55 (1.42-1.66) | 1.61 (1.40-1.98) |
| Commit 641a6ea | 1.58 (1.34-1.80) | 1.93 (1.35-2.04) |

nginx gave 0.72 to 1.29 GB per CPU-second from one round to the next, and the ratio follows it: the rounds in which nginx passed 1.25 had 1.2x.
