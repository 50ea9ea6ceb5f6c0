# W617: `hold` counts as an archive's last change

- **Found by:** an independent test (a model).
- **Symptom:** "Last change" moved although no file had changed, so an archive with a dead upstream looked fresh.
- **Cause:** it was the time of the archive's last version, and a command without changes of content also makes one, to retain its generation.
- **Fix:** versions that repeat their predecessor's content are skipped. A takedown still does not count, because the figure is there to watch an upstream.
- **Cost:** none; equal versions share their pages, so the comparison reads no disk.
- **Test:** `W617`.
