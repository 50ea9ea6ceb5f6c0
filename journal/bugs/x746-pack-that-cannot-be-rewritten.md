# X746: taken-down content stays in a pack whose other files cannot be copied (open)

- **Found by:** a model that read what [X601](x601-failed-repacking-stops-deletions.md) left.
- **Symptom:** while the bucket refuses every PUT, or a retained file of the same pack cannot be read, the content stays. `status` reports it, and nothing else waits for it.
- **Why it is open:** a key can only be replaced or deleted. Without a PUT, the only way to remove the content is to delete the last copy of its neighbours. With an unreadable
  neighbour, the origin cannot tell damage from a fault of the path, and any new body would make the loss permanent, as it did in L250.
- **Way out:** publish the neighbours again, or take them down too.
- **Test:** `scripts/test-regressions X746`, an expected failure.
