# The verified stream and the blob store

## Problem

Origin reads, fill, repair and digest mode all need to check a range of a blob against its name. A
one-byte range of a 5 GiB image must stay cheap, an edge must be able to serve a segment without
holding the rest of the blob, and stored tree nodes can rot like content.

## Stream layout

These options were compared by arithmetic; only the last was built.

| Option | Overhead | One byte costs | Drawback |
|---|---|---|---|
| Bao, 1 KiB leaves, interleaved parents | 6.25% | 2.5 kB | Exceeds the origin share budget; no 16-lane hashing |
| Bao, 64 KiB leaves | 0.1% | 67 kB | Content is interrupted every 64 KiB, so a sender copies or writes small pieces |
| List of segment hashes | 0.002% | 2 MiB + 80 kB | Nothing can be released before a whole segment |
| Per segment: one proof, then contiguous bytes | 0.07% | 66,016 bytes (measured, 1 GiB blob) | Repeats the path to the root in each segment |

Repeating the path makes a cached segment self-contained, and the proof of any smaller range is
derived from it. The size determines the tree's shape, so every key and file name includes it: a
request with the right hash and a wrong size cannot poison a cache entry.

## Store

Every read rebuilds its proof and checks it against the root: one `pread` of 1 KiB and about 43
parent hashes. Verifying all leaves at open was rejected, because it reads 2.6 MB for the first
byte of a 5 GiB image.

`cargo run --release --example store_benchmark -- 1024 50000`, ext4, three runs on a heavily shared
machine, so the ranges are wide. BLAKE3 alone streams 4.1 GB/s on this CPU.

| Operation | Median (range) |
|---|---|
| `read_verified`, 64 KiB | 2.1 (0.6-2.2) GB/s |
| `read_verified`, 256 KiB | 2.7 (1.3-3.6) GB/s |
| Decoder, 16 KiB inputs, every group copied | 3.3 (1.4-4.2) GB/s |
| Decoder, 256 KiB inputs, one group in four copied | 2.0 (0.8-2.3) GB/s |
| Commit of small blobs, one at a time | 67 (61-158) blobs/s |
| Batches of 100: parallel `fsync` | 1,640 (340-2,940) blobs/s |
| Batches of 10,000: one `syncfs` | 7,700 (3,950-8,010) blobs/s |

The expected gain from not copying groups did not show above the noise. Small batches avoid
`syncfs` because it also waits for every other writer on the file system.

## Corrections

- Removal of a pinned blob was first planned to happen when the last pin is dropped. That would
  delete a blob that was published again in between, so `remove` declines and the collector retries.
- `syncfs` reports a write error once per open file, so one of two concurrent commits could miss its
  own error. After one failure the store syncs each file.
- The format marker was a file with content, and one flipped bit would have kept a node from
  starting. It is now an empty file whose name holds the version.
