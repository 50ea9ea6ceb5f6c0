# H1460: one origin's slow link delayed every takedown

- **Found by:** a test of the fix for [H621](h621-large-publish-stalls-distant-region.md) (a model), before any release had that fix.
- **Symptom:** beside a large publish, with one of five origins receiving 2 Mbit/s, each takedown took 10 to 20 s. Release 0.5.0 takes at most 0.4 s.
- **Cause:** every change of responses waited up to 20 s until each member had the log's backlog. By reading, a commit with read groups could wait twice, which exceeds the 30 s that a forwarding origin allows.
- **Fix:** a takedown, or a change of the settings or of the read groups, waits at most 3 s. Any other wait ends after 10 s.
- **Result:** the takedowns take 3.0 to 3.3 s. With regions, 2 of 11 took up to 5.8 s, probably behind a change of the read groups.
- **Cost:** an origin that needs over 3 s for its backlog refuses requests after such a change until it has caught up, as in release 0.5.0.
- **Test:** `scripts/test-regressions --manual H1460`.
