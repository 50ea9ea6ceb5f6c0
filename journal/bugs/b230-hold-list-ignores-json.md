# B230: `hold --list --json` printed plain text

- **Found by:** an independent test (a model) of `--json`.
- **Cause:** the option belongs to the commands that make a generation, and `--list` ignored it.
- **Fix:** the two options conflict. `history --json` lists the holds.
- **Test:** `B230`.
