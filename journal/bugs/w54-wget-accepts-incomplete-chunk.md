# W54: wget with OpenSSL exited with 0 after a cut of a chunked body

- **Found by:** a developer (a model), who ran W52's case with wget 1.20.3. Release 0.3.0 passes.
- **Symptom:** wget 1.25.0 with `Connection: close`, and 1.20.3 with only `--user-agent`, saved a prefix and exited with 0.
- **Cause:** since W17, W41 and W46, those requests count as urllib's or Java's. Without a length, wget takes the end of its input inside a
  chunk for the end of the body. No test showed it, because GnuTLS in Debian's build reports the missing `close_notify`.
- **Fix:** a chunked 200 states its length in `Content-Range`. wget reads that field with any status. RFC 9110, section 14.4, gives it
  no meaning in a 200, so other clients ignore it. Since [W56](w56-wget-saves-last-chunk.md), the connection must close.
- **Rejected:** `Content-Length` for wget's fields, since W46's urllib sends the same bytes; both framing fields (see [truncation](../truncation.md)).
- **Cost:** about 40 bytes in each such head. A client other than wget that asked for a range does not get it, as it might append the body.
- **Tests:** `W54`, which fails without the fix; `whole_chunked_body_states_its_length`. conda-forge's wget 1.20.3 and 1.25.0
  were each cut with five sets of options, and all exited with 4.

## A wget that replaces the values of its fields

With a library's `User-Agent` and `Connection: keep-alive` or its own `Accept-Encoding`, wget got chunks on a persistent connection, and so no length.
Closing every such connection caused [W69](w69-squid-stores-length-field.md), and was undone.

Now wget's order of fields gets `Content-Length`, unless it is also a library's. That leaves wget 1.20 with both its own `User-Agent` and
`Connection: keep-alive`, which sends the bytes of a Java program. One of the two must miss a cut, and Java's request is the common one.

## Still open

The last paragraph's wget has no test, because Debian's build uses GnuTLS and notices the cut.
