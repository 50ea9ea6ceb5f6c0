# H107: an origin without room for a repair refused a file that its peers had

- **Found by:** the disks tester (a model). No release has it.
- **Symptom:** after one flipped bit, every request for that file through a full origin got 503.
- **Cause:** the fix of [H96](h96-lost-file-gives-reset.md) took each failed repair for a loss.
- **Fix:** a blob counts as lost only if every answering origin reports it as missing.
- **Cost:** one more report from each origin after a round of repair that fails.
- **Test:** `H107`.
- **Later:** a file that the full origin had never stored still got 503. It now [reads any such content from its peers](../remote-reads.md).
