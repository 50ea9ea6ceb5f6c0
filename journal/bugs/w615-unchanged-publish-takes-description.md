# W615: an unchanged publish is shown with the previous command's time, author and description

- **Found by:** an independent test (a model).
- **Symptom:** after a publish to /fedora as 3 and an unchanged one to /debian as 4, `status` and `history` described 4 as the publish to /fedora.
- **Cause:** both relabelled the newest generation with the newest number, which `--if-generation` needs.
- **Fix:** a generation keeps its own number. `status` has the newest number as `generation`, and `history` has it in a last line.
  `history --json` keeps its key for scripts, and gains `first_number`.
- **Cost:** none.
- **Test:** `W615`.
