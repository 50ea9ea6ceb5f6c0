# W17: clients exited 0 after a cut

- **Found** by the clients tester (a model). Python and Java with fields of their own kept a prefix, and so did the clients below.
- **Cause.** The origin recognized these libraries only with their default fields, and took any `Via` or `X-Forwarded-For` for a cache.
- **Fix.** It also recognizes the order that remains when a program sets `User-Agent`, `Accept` or `Accept-Encoding`. A proxy's field no longer counts if the other fields are in a library's own order, which caches change.
- **Cost.** Unknown clients with a similar order lose `Content-Length`.
- **Test.** `scripts/test-regressions W17`. The first script now takes the names of its clients, and no longer skips absent ones.

## Limit

A plain Python TLS server cut one response for each client in six ways: with a length or chunks, and by FIN between records, FIN inside a record, or a reset.

| Client | Result | Why the origin cannot help |
|---|---|---|
| PHP's `file_get_contents`, Perl's `getstore`, wget2 1.99.1 | Exit 0 with a prefix, 6 of 6 | HTTP/1.1 has no other framing |
| Ruby's `URI.open` | Exit 0 with the prefix and then the file, 6 of 6 | Its retry is the request of a fresh download |
| urllib forced to HTTP/1.0 | Notices only chunks | RFC 9112, section 6.1, forbids chunks for HTTP/1.0 |

rclone deletes files whose `HEAD` found a dead edge; no server takes part in that. Behind a proxy that terminates TLS, the proxy chooses the
framing. `http.client` with its own `User-Agent` and then its own `Accept-Encoding` sends Go's fields, and still gets the length, as all Go programs would otherwise lose it.

apt, dnf and zypper notice the cut and keep their old data, but can treat a failed download as a warning. An edge that drops the connection
before the handshake has the same effect, and no origin sees that request, so no response can change their exit code.

PHP, Perl, wget2 and urllib over HTTP/1.0 give the same wrong result against nginx 1.22.

## A second attempt for Ruby

A redirect to a URL that works only once does repair `URI.open`: its retry gets another redirect, which discards the prefix.
`experiments/single-use-urls/measure.py` tried that on Ruby 3.1.2:

| Client | No cut | One cut |
|---|---|---|
| `URI.open` | The file | The file |
| `Net::HTTP.get` | **Exit 0 with an empty body** | **Exit 0 with an empty body** |

Both send the same bytes, and `Net::HTTP.get` follows no redirect. So the origin would turn a wrong file after a cut into a wrong file
for the other client at every request. Each URL would also be valid only at the origin that issued it, or cost a write to the log.

## Still open

`test_unrecognized_python_accepts_prefix.py --go` is the expected failure for `http.client` with Go's fields.
