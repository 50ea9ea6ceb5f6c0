# L60: `--immutable` with a parent of `--prefix` merged archives

- **Found by:** the audit tester, and the consumers tester as L63 (both models). Release 0.3.0 fails too.
- **Symptom:** two jobs below `/releases` passed `--immutable /releases`. A rollback of one removed the other's file, and each expired the other's generations.
- **Cause:** a publication's prefix must contain all its changes, and is recorded as the archive. The option was a change even when it was already in effect.
- **Fix:** each attempt reads the immutable prefixes, and leaves out such an option for a parent of its prefix. A concurrent change of a parent still conflicts with it.
- **Limits:** the one publish that does change the list is recorded at the common parent, which becomes an enclosing archive. A separate commit for the option would let a failed
  command change something (PUB-2). [L66](l66-rollback-to-first-immutable-publish.md) fixes the rollback to that publish. An option for a path that does not overlap `--prefix` still merges archives, because leaving it out caused [B78](b78-repeat-undoes-later-mutable.md).
- **Cost:** one more request for such a publish.
- **Test:** `L60`, which fails without the fix. Its `--sibling` case showed the second limit, and passes since the change below.

## Closed by [archives as records](../archives.md)

In catalog format 7, a publish names its archive apart from the prefix within which it conflicts.
