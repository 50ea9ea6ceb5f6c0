# H101: one origin's full disk took healthy edges out of DNS

- **Found by:** the downloads tester (a model).
- **Symptom:** after a publish replaced `health.path`, DNS named 1 to 4 of 12 edges for 30 s.
- **Cause:** an origin waits 5 s for a file that it lacks, and a probe times out after 3 s.
- **Fix:** a probe gets its 503 at once.
- **Cost:** an edge whose probe meets that origin twice in a row still leaves DNS until its next good probe.
- **Test:** `H101`, which fails without the fix.

## Still open

An edge whose probe meets the full origin twice in a row still leaves DNS for a moment. It is a race, and has no test.
