# W761: `--files-from` does not bring back what a restore or a rollback without a hold has undone (open)

- **Found by:** the fix of [W618](w618-list-after-rollback-loses-files.md).
- **Symptom:** the next list exits with 0 and a warning. Its index can name files of earlier lists that the site has lost.
- **Cause:** the list does not name them. After a restore, the site has no record of them either.
- **Why no comparison fixes it:** a lost file and one that was never listed look the same, in the source and on the site. A list can be all that its user allows to be published, so comparing the whole directory would leak the rest.
- **Tried:** adding the reverted paths after every rollback. In a busy archive the next list then published the bad files again within milliseconds, and the case of H350 failed. So that needs a released hold.
- **Not tried:** a local record of every published list. It would grow without bound, and be absent on another host.
- **Remedy:** a publish without a list, which the warning asks for.
- **Test:** `scripts/test-regressions W761`, expected to fail.
