# X804: a modified digest client can read beyond its quota (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** by reading, a client that was granted one range can read the whole file from the edge, repeatedly for a minute.
- **Cause:** the token names the blob, not the range, and the edge does not count its uses.
- **Untried remedy:** put the ranges and a byte limit into the token.
- **Test:** none. It needs a modified client.
