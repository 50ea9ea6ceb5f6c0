# Clients that accept a truncated body

## Problem

Every body had a `Content-Length`, and the docs listed urllib as the one library that ignores it. Cutting real clients
after one body record (`tests/tests/faulty_edge/truncation.rs`, between records and inside one) gave exit status 0 for:

| Client | Result |
|---|---|
| pip 23.0 | Installed version 1.0 from an index that also lists 2.0 |
| urllib and `http.client` with `copyfileobj`; urllib3 1.26; requests on it | A prefix |
| Java 17 `HttpURLConnection` (not known before; `java.net.http` fails properly) | A prefix |
| The same libraries behind `splitkey proxy`, which closed the local connection in order | A prefix |

apt, dnf, zypper 1.14.42, pacman, curl, wget, aria2, lftp, rclone, uv, micromamba, Node.js, Ruby 3.1 and Chromium failed properly.

Run once by hand after the change: urllib on Python 2.7, 3.6, 3.8 and 3.13, requests on urllib3 2, httpx, aiohttp, Go 1.19 and Perl's
`HTTP::Tiny` download whole files and fail on a cut. PHP 8.2's `file_get_contents` and `LWP::Simple::getstore` still accept a prefix,
and accept an incomplete chunk from a test server too.

## Options

| Option | Result |
|---|---|
| Chunked for every client | Loses progress bars, segmented downloads and size checks everywhere |
| **Chunked without a length, for these libraries** | Chosen in 0.3.0, although `int(response.headers["Content-Length"])`, a common idiom, raises |
| Both fields for every client | RFC 9112 forbids it, and Node.js and nginx reject it |
| Both fields for these libraries | Chosen in 0.2.0, and wrong: see below. They prefer the chunked framing and still expose the length. urllib3 logs a warning |

pip shows urllib3's warnings, so it gets no length, except for archives, which it cannot unpack when truncated.

`User-Agent` is a poor selector: scripts often replace it, and a reverse proxy forwards it and would answer 502. The order
of fields is fixed by each library and changed by proxies, so it decides.

A body is one chunk, so framing costs one more record and no tagging. Java parses chunk sizes as `int`, so chunks end at
multiples of 1 GiB.

The proxy needs no list of clients: it resets the local connection (`SO_LINGER` 0), which all of them report.

## Both fields were a mistake

The guess was that the order of fields identifies the parser. It identifies at most the program that wrote them
(`tests/tests/migration/framing.rs`):

| Case | With both fields |
|---|---|
| ansible or urllib3 through nginx's `proxy_pass` over HTTP/1.1, which keeps the order | 502 |
| aiohttp with `Accept-Encoding: identity`, which has `http.client`'s order | A parse error |
| requests, comparing `raw.tell()` with the length | Rejects a complete file: urllib3 does not count chunks |
| squid, filled by urllib | Drops the length, and answers later ranges with the whole file |

A wrong guess must be harmless, so every response now has one valid framing. The price is that these libraries see no
`Content-Length`. Sending only the length would bring back silent truncation, which is worse than an exception.
Requests with a proxy's fields get the length, because caches need it. The proxy detects a cut; whether its own client does is
beyond the origin.

urllib's exact order has since got both fields again; see [Recognizing a client once](client-capabilities.md#content-length-for-python).
