# W801: a fast client's date for an undated version can match a later one (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a client gets no `Last-Modified` for a busy path, and dates its copy by a clock that is over an hour fast. The later version with that date answers it with 304.
- **Cause:** the client's time lies among the dates that the path is about to get.
- **Tried:** holding the response until the path has a date, emulated by a client that polls. At 10 publishes a second, 91% of 1,664 responses would have waited, for a median of 0.49 s and up to 1.8 s
  (development build, one origin, a loaded machine). That applies to every client of the path, and to all that they have pipelined behind it, so it was not built into the origin.
- **It would not end the bug:** `curl -z` without `-R` dates every copy by its own clock. With a clock 5 s fast and no withheld date, such a request got the same 304. It equals the request of a client that has the current version.
- **Considered:** a date that can never match, in place of none. apt and `wget -N` discard a response that is not later than their copy, and a date after all real ones would make them discard every later response.
- **Test:** `scripts/test-regressions W801`, an expected failure.
