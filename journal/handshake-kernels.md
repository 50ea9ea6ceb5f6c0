# Cheaper primitives for the handshake

## Problem

On `small-files`, handshakes were 41% of the relay thread's user time at light load and 48% at heavy load. The curves were under half of that; the rest was the libraries' object layers and allocations.
[request-path.md](request-path.md) took AWS-LC's curves for the floor. They use 64-bit multiplications, and a CPU with AVX-512 IFMA does sixteen of 52 bits in a cycle.

## Design

rustls still runs the protocol, and AWS-LC still opens the client's records. Only the `CryptoProvider` changed.

| Part | All CPUs | With AVX-512 IFMA |
|---|---|---|
| Transcript hash and PRF | AWS-LC's `SHA256_*` on the stack, without `EVP` objects | |
| Random bytes | One call of the generator for the server's random, the IV of Finished and the signer | |
| Configuration | Shared. It was cloned for each handshake, to carry the key log | |
| Ephemeral keys | `X25519_keypair` | Eight ladders at once, into a pool of at most seven unused keys per thread |
| Agreement | `X25519` | Eight connections at once if three are waiting; otherwise one ladder across the lanes |
| Signature | AWS-LC | AWS-LC, or our kernel with `tls.vectorized_ecdsa` |

No maintained crate binds Intel's `crypto_mb`, and it has no form for a single operation, which is what light load has.

- **Secrets.** rustls passes its provider no context, so a handshake lends its secrets to the thread for each call. Nothing stays in the thread between calls.
- **Batches.** rustls calls the key exchange synchronously. So the worker looks for a ClientKeyExchange in the queued input, and computes those agreements first. That consumes the key, so a connection gets one ladder at most.
  rustls parses the message itself, and the handshake fails if it finds another key. Nothing waits for a batch to fill.
- **The pool** has only keys that no connection has used, so forward secrecy is unchanged. Two copies of a memory snapshot would use the same keys once each, which X25519 tolerates.
- **One ladder across the lanes.** A step is three dependent multiplications. Carrying `x1 * x3` and `x1 * z3` in two spare lanes removes the third.
- **Nonces** are an HMAC of the message and of fresh bytes. Nothing is precomputed, so a duplicated snapshot repeats a nonce only for the same signature.

Another model reviewed the design on paper and found no break. Its conditions are now tests: interleaved handshakes, zero digits, reduction modulo the order, short DER integers, and secrets longer than a block.

## Result

`cargo run --release -p splitkey-crypto --example curve_throughput`, on a shared Zen 5; least µs in three runs.

| | `aws-lc-rs` | Kernels | Vector instructions in the loop |
|---|---|---|---|
| Key | 5.1, 5.8, 5.7 | 3.2, 3.5, 3.5 | |
| Agreement, alone | 17.7, 19.7, 19.1 | 11.1, 12.2, 12.0 | 374 per step, 114 of them IFMA |
| Agreement, in a full batch | | 3.2, 3.5, 3.6 | 1,251 per step, 392 of them IFMA |
| Signature | 11.9, 13.6, 13.1 | 6.2, 7.0, 7.8 | 10 additions of 2,445, 1,260 of them IFMA |

**Roofline.** A batch's 1,100 arithmetic instructions on four pipes are 275 cycles a step, and 20 µs with the inversion at an assumed 4 GHz; it takes 25. IFMA alone would be 196 cycles.
A single ladder is bound by latency, at about 130 cycles a step and 10 µs. Its inversion is a fifth of it.

Whole origins, as five simultaneous runs of `small-files --scale 0.25 --phases warm-700` on ten cores of a busy machine, without LTO. µs of the relay threads per request, in three rounds:

| Before | With the [allocator's cache](request-path.md#allocations) | And this change | And `tls.vectorized_ecdsa` |
|---|---|---|---|
| 395, 398, 352 | 404, 382, 353 | 369, 342, 318 | 407, 337, 312 |

At 6,000 requests a second that machine's noise exceeded the gain. In a profile of each build, handshakes went from 0.93 to 0.71 times all other user time of the relay threads.

**The signer is off by default,** because a flaw in it could disclose the site's key. AWS-LC's signature is now 11% of the relay threads' user time at heavy load, and the kernel's gain at light load was within the noise.

## Checks

- `CURVE_TEST_CASES=1000000` passed: a million inversions for each modulus, field operations at the limb bounds, signatures against OpenSSL's integers, and 4.5 million ladders against AWS-LC. Most inputs have extreme limbs.
- The ignored test `time_does_not_depend_on_the_scalar` compares fixed and random scalars. Its nine t statistics were within 1.2, with 200,000 samples each.
- In the disassembly, the kernels' conditional branches depend only on loop counters, lengths and the modulus. The compiler had turned the selection of a table entry into stores masked by the secret; `replace_secret_lanes` prevents that.
- Named copies of scalars are zeroized. What the compiler spills to the stack is not, as in AWS-LC's assembly.
- Every CPU compares both X25519 ladders with AWS-LC, by compiling their source over emulated vectors (`emulation.rs`): all 14 encodings of the points of small order, every non-canonical residue, and 2,000
  drawn points. It also proves the limb bounds and checks the inversions. These tests were written on a CPU with AVX2 but no AVX-512, so their branch for the real kernels has not run yet.
- The instructions in `vector.rs` and the P-256 kernel are tested only on a CPU with IFMA. Others say so on standard error.

## Not built

| Candidate | Bound, in the relay threads' user time | Why not |
|---|---|---|
| Derive the key block and the opening key once, not in rustls and again after it | 1.5% | A tagger could then be made from something other than a master secret |
| `ECDSA_sign` without `EVP` | 1.1% | More FFI around the site's key |
| A table for the base point of X25519 | 1.5% | 30 kB of cold data for each batch |
| `vpmullq` for the factor 19 | 8% of a batch, on Zen only | |
| Signatures in batches | 2 µs each | The server's random and key would have to be chosen outside rustls |
