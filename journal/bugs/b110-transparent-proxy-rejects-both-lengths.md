# B110: urllib gets 502 behind a strict proxy that keeps its fields (partly open)

- **Found by:** an independent test (a model).
- **Cause:** urllib gets `Content-Length` beside its chunks, on the assumption that no proxy keeps the order and spelling of its fields.
  mitmproxy and Node.js with `rawHeaders` do, and reject the response. Release 0.4.0 sent only chunks. squid, `splitkey proxy`
  and Node.js with `headers` are not affected.
- **Fixed:** a request with a proxy's field, such as `Via`, gets only chunks, wherever that field is.
- **Open:** a proxy that changes nothing sends urllib's own request. Its failure is visible, whereas apt-offline's without the length is silent,
  so both fields stay. `accepts_both_length_fields = false` reverses that.
- **Attempt:** five framings from a mock server, in search of one that suits both. None has all three columns.

  | Framing | urllib has the length | urllib notices a cut | Node.js 20 accepts it |
  |---|---|---|---|
  | `Content-Length` | Yes | No | Yes |
  | Chunks | No | Yes | Yes |
  | Both | Yes | Yes | No |
  | Chunks, with the length as a trailer | No | Yes | No |
  | Both, with `Connection: Content-Length` | Yes | Yes | No |

- **Test:** `tests/regressions/clients/test_transparent_proxy_rejects_both_lengths.py`.
