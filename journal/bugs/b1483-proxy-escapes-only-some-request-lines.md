# B1483: `splitkey proxy` escapes only some request lines

- **Found by:** a test of the fix of [B715](b715-proxy-refuses-target-characters.md) (a model), with raw requests. No stock client is known to be affected.
- **Symptom:** a target with a raw `<` gets 400 after an empty line, at port 80 too. The same holds at the proxy after a request with `Content-Length: 0`, where a raw `#` also cuts the path. The site serves all of these.
- **Cause:** `escape_request_line` takes an empty first line for the request line, and `read_requests` stops parsing after a head that may have a body.
- **Open:** no fix was tried.
- **Test:** `B1483`, an expected failure.
