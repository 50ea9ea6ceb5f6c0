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

## Letting fresh downloads through

Once a path had changed, a new `aria2c -x4` got 412 for its segments for ever.

- **aria2** is now exempt and gets `Digest` on every path. Sending it only on replaced paths is not enough for an
  exemption: a run that began before the replacement ignores a field that first appears later.
- **`bytes=0-0`** is exempt. No downloader has a one-byte segment.
- **Multi-thread rclone and random-access readers** send ranges on fresh connections with no validator, cookie or checksum,
  and drop redirects. Their requests are identical to a resumption, so only refusal is safe. Omitting `Content-Length` from
  `HEAD` would make rclone use one stream, but rclone treats an unknown size as equal, so `--size-only` would keep a stale
  file. Rejected from reading; not built.

## lftp

`pget -n 4` mixed versions on a path that had never changed: segments 2 to 4 finish, the first stalls after its head, a
publish follows, and the retry has no `Range`.

| Option | Result |
|---|---|
| Redirect lftp to `?version=ETAG` | By lftp's source: protects one run. A rerun with `-c` loads the status file, asks for the first segment without a range and is redirected to the new version |
| Put the first body byte in the head's record, so that a retry has a range | By lftp's source: it learns the size, and starts the segments, even if an error makes it discard that byte |
| **Refuse its segments** | Chosen. Only they have a last position. lftp continues with its first connection |

The test then found a second fault, without any publish. A cut after the first byte is fatal for `pget` in lftp 4.9.2, and a run
with `-c` writes no status file in its first seconds. The last segment has already given the file its full length, so the rerun
resumes at the end, takes 416 as success and leaves zeros. Refusing the segments under immutable prefixes too fixes that.

A wrong guess: I blamed preallocation and refused lftp's 416, which broke `get -c` of a complete file. The test for it passed on
the old code too. lftp preallocates only after it has written its status file, and keeps that file after a failure.

## Which clients verify their ranges

Bundler exited 17 and a libtorrent web seed stayed at 0% once a file had changed. From each client's source:

| Client | What it does with a range | Exempt |
|---|---|---|
| Bundler 2.3.15 | Compares the joined file's MD5 with the `ETag`, and otherwise fetches it whole | Yes |
| Bundler 2.5.22 | `CacheFile#append` verifies the response's digest, and without one fetches the file whole | Yes |
| libtorrent 2.0.8, and on it qBittorrent 4.5 and Deluge 2.0 | Web seeds feed `incoming_piece`, and each piece is hashed | Yes |
| Transmission 3.00 | Web seeds publish blocks like peers; `tr_torrentCheckPiece` | Yes |
| KTorrent (libktorrent 22.12) | `Downloader::onChunkReady` checks the hash | Yes |
| conda | Resumes only with a known size and checksum, which it then checks | Yes |
| cabal | Its index update checks the result against the signed snapshot (run, not read) | Yes |
| zchunk's `zckdl` 1.2 | Verifies, but sets no `User-Agent` | Cannot be recognized |
| WebTorrent | Its `User-Agent` also appears in a plain range reader that verifies nothing | No |
| pip's lazy wheels | Reads metadata from ranges without a hash | No |

A development revision of Bundler between those two accepted a range without a digest. uv, micromamba, casync and RAUC were not read, and stay guarded.

Wrong guess: that a `User-Agent` entry would be enough for libtorrent. It sends the field only in a connection's first request.
Exempting every request without the field would exempt scripts. Remembering it for the whole connection would exempt a proxy's
other clients. The exemption therefore passes only to following requests that have nothing but `Host` and `Range`. libtorrent's
anonymous mode never names itself, and needs `resume_guard`.
