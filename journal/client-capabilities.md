# Recognizing a client once

## Problem

Release 0.4.0 guessed at the client in nine files of four crates: six flags on the request, five lists of `User-Agent` prefixes, and
single tests of that field in conditions, redirects, the resume guard and the origin's connection code. A fix to one guess often broke
another (W52, W54, W56, W57, W66, W67 and W69 are one chain), and an operator could correct none of them.

The rule for every change: take no protection from a client that has it, and let none fare worse than with nginx, except by a visible
refusal that prevents a wrong file.

## Options

| Option | Result |
|---|---|
| An enum of clients | Rejected. One request can be several clients' (urllib and wget, Java and squid), and must be safe for each |
| **A set of capabilities; the union of all that a request fits** | Chosen. Code that selects a response names no program |
| `user_agent` as a selector of whole locations | Rejected. Redirects and encodings would then depend on the client, and so would a URL's history |
| **`[[location.client]]` tables that set or clear capabilities** | Chosen. They change no URL's content |

The crate `http-clients` classifies each field's name once, looks `User-Agent` up in one table, and matches the order of the names. It is
a crate of its own because `splitkey proxy` needs two of its tests, but no catalog.

## Cost

`Request::parse` before and after, in one release binary, alternately, median of 31 rounds of 20,000, on a busy machine. The earlier figure
leaves out up to six further tests of `User-Agent` that each response made. A counting allocator saw no allocation.

| Request | Before (ns) | After (ns) |
|---|---|---|
| Only `Host` | 169 | 158 |
| apt | 367 | 327 |
| curl | 250 | 239 |
| wget | 330 | 341 |
| urllib | 303 | 315 |
| A browser | 620 | 516 |

The same binary compared both recognitions on 2 million random orders of fields. They differed only where wget's order now gets the length
(W54). The first version also took chunks from a Java program that sets wget's fields; the comparison showed that.

## `Content-Length` for Python

apt-offline reads that field, and saved nothing (W90). Only `Content-Length` would let it accept a cut. So urllib gets both fields, but only in
its exact order, which nginx, squid and aiohttp do not produce; [the first attempt](truncation.md#both-fields-were-a-mistake) had a wider match.
A proxy that changes no field cannot be told from urllib ([B110](bugs/b110-transparent-proxy-rejects-both-lengths.md)).

| Library | Result |
|---|---|
| urllib | Both fields |
| requests from 2.30 on that offers zstd and not br | Only the length: that shows urllib3 2, which checks it. Any zstd was [too wide](bugs/w101-browser-encodings.md) |
| Other requests | Only chunks. With both fields, the common check `raw.tell() == Content-Length` rejects every file, because urllib3 counts no chunk |
| `http.client`, urllib3 1 | Only chunks. nginx with an empty `Connection` forwards their order, and answers both fields with 502 |

`accepts_both_length_fields` gives the last two the length where an operator knows the programs.

## Ranges that are no resumption

A resumption starts at the length of a copy, so `bytes=0-N` and `bytes=-N` are none (B100). But a downloader of segments retries its first one
with `bytes=0-N`, after it may have got the others of an earlier version. So known downloaders stay guarded, and others get at most 32 KiB of the start and 1 MiB in all.
The first limit was 1 MiB for the start too, which is [the usual slice of a cache](bugs/w100-slice-cache-cuts-file.md).
An unknown program that splits a file into segments of at most 32 KiB, and retries only its first across the URL's first change, can join versions, so the exemption now needs a capability ([W102](bugs/w102-end-read-joins-versions.md)).
A range inside a file stays guarded, since it is a segment as often as a read.

## Emacs

Emacs offers ECDSA with CBC, and rejects it unless encrypt-then-MAC is negotiated, which split keys exclude (H150). RSA for every user of GnuTLS
would include apt 2 and wget, at about three times the cost of a handshake. Their ClientHellos differ:

| Client | `encrypt_then_mac` | `padding` | ALPN |
|---|---|---|---|
| Emacs 28 | Yes | Yes | No |
| apt 2.6, lftp | Yes | No | No |
| wget 1.21 | No | Yes | No |
| wget2 | No | Yes | Yes |

A hybrid key share makes a ClientHello too long to be padded, so it counts as padding; only a unit test covers that. Without an RSA certificate, Emacs gets
`passthrough`. Wrong guess: that OpenSSL's ClientHello callback sees `padding`. Release 4.1 shows only extensions that it knows, so it is registered as a custom one.

An Emacs with its own priority string sends no padding; [H161](bugs/h161-emacs-with-priority-string.md) covers the usual one.

## Media types of a registry

A tag can name a manifest or an index, so no `Content-Type` by pattern is right (B101). Settings for each path would need an admin's credential at each
publish, and could not change with it. With `oci_manifests`, the origin reads the file through the lookup that loads pushed blobs, and each worker caches 4,096 types.

## The remaining cases, against nginx

Each case that still fails was run against nginx 1.22 with the same files.

| With nginx | Cases | Decision |
|---|---|---|
| The same wrong result | W6, W11, W17 (PHP, Perl, wget2, HTTP/1.0), W24, W48 (an earlier tag, lftp), W49, W60, W73, W74 | Limits of the clients |
| Not run: no response is involved | W16, W17 (rclone) | Limits |
| Better, and ours is a refusal | B24 (not run), B83, B87 (`-k -K`), H41, W82 | The same request can produce a wrong file |
| Better, and ours is a failure or a transfer | B60, H78, H124 | The two halves of the rule conflict. The protection stays, and a tested setting trades it |

One fix also costs transfers: [W51's](bugs/w51-renamed-curl.md) has `curl -z` without `-R` download at every run.
