# W801: a fast client's date for an undated version can match a later one (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a client gets no `Last-Modified` for a busy path, and dates its copy by a clock that is over an hour fast. The later version with that date answers it with 304.
- **Cause:** the client's time lies among the dates that the path is about to get.
- **Untried remedy:** hold the response until its date is released, which takes under 2 s, and answer from that state.
- **Test:** `scripts/test-regressions W801`, an expected failure.
