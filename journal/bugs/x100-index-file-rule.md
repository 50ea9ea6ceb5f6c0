# X100: a directory's URL evaded a rule that named its index file

- **Found by:** an independent test. With `paths = ["/a/index.html"]`, `/a/` returned the file.
- **Cause:** rules saw the URL's path, although the response had another file's content.
- **Fix:** the response carries the index file's path. A rule on the directory still matches, because the file is below it. `stats` now counts both URLs in one row.
- **Not changed:** a symlink is a path of its own, as the manual says. Percent-encoding, `..`, `//`, host roots, absolute targets and IPv4-mapped addresses evaded no rule.
- **Test:** `X100`, which also checks that `splitkey get` prints the rule's message.
