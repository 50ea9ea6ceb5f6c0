# H621: a large publish stalls a distant region (open)

- **Found by:** an independent test (a model).
- **Symptom:** while 30,000 files were published, unrelated requests 180 ms away took up to 2.9 s. With 0.5% packet loss, that region refused every request for over a minute.
- **Cause:** its members acknowledge the `Prepare` before they have applied it, so their barriers wait for all `Stage` entries. Large batches have a total timeout of about 1 s, and each expiry discards what was sent.
- **Untried remedy:** time out transfers only without progress, and let a barrier pass entries that change no response.
- **Test:** `scripts/test-regressions H621`, an expected failure.
