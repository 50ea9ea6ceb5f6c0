# Keeping resumed downloads to one version

## Problem

Every response is of one version, but wget, aria2 and `curl -C -` assemble a file from several responses without a
validator. The first rule was: on a path that has held other content, a range without a validator gets 412.

## Cases that the rule has to cover

| Case | Without a rule | Rule |
|---|---|---|
| `aria2c -x4` retries its first segment with `bytes=0-N` | New first segment, old others | Any range short of the whole file is guarded |
| The new version is no longer than the partial file | wget and curl take 416 as success | 412 comes before 416 |
| A range on a listing, which is always sent whole | wget skips the start of a 200 | Listings are guarded too |
| aria2 is rerun with only its first segment missing | **Exit 0 with a mixed file** | See below |

A test with the real aria2 found the last case. Its request has no `Range` and is identical to a fresh download.

## Options for the last case

- Refuse aria2 on replaced paths: breaks every fresh download of them.
- Store a SHA-256 for each file: slows every publish and enlarges the catalog for one client's rare case.
- **Chosen:** aria2 sends `Want-Digest` and verifies the assembled file against a `Digest` field. The origin hashes the blob
  on the first such request for a replaced path, and caches the result. The request waits, because a response without
  the field is the unsafe one. aria2 now reports a checksum error.

The 412 stays, because aria2 reads `Digest` only from the first response of a run.

`--no-want-digest-header` reopened the case: aria2 1.37 exited 0 with a file that changed version at 4 MiB. It honours a
`Digest` that it did not ask for, so its `User-Agent` now selects the field too, and the same scenario passes. The committed
test sends an empty `Want-Digest` instead, because aria2 1.36 lacks the option. Changing `--user-agent` as well still
defeats the guard; closing that would make every client wait for the hash.
