# W1490: `get` keeps a wrong file after it resumes a chunked body

- **Found by:** a tester of fixes (a model), with 170 pairs of a cut response and an answer to its resumption. No release has it: 0.5.0 starts such a download again.
- **Symptom:** another server's chunked response of 300,000 bytes was cut after 100,000. If the server answered `bytes=N-` with the next 50,000 bytes, which RFC 9110 allows, `get` exited with 0 and half the file.
  If it sent the range with status 200, the file lacked its middle.
- **Cause:** the fix of [H646](h646-rate-rule-prevents-resumption.md) also resumes bodies without a length. `continue_with` in `client/src/resumption.rs` took the later response's end for the file's.
- **Fix:** the later response must state its end. That must equal the first one's, or, if the first had none, the complete length in `Content-Range`. A `Content-Range` that contradicts `Content-Length` is not used.
- **Cost:** a server that ignores the range is followed only if both responses have a length, as in 0.5.0.
- **Test:** `scripts/test-regressions W1490`.
