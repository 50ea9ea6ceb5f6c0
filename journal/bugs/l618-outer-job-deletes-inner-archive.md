# L618: a job at an outer prefix deletes the archives of other jobs

- **Found by:** an independent test (a model).
- **Symptom:** The deployment guide's `publish --delete-after 2d` at `/` sets every small archive of another job to expire, and exits with 0.
- **Cause:** The plan knew which archives were another job's, but used that only for secrets. Everything that the source omitted was deleted.
- **Fix:** Omitted paths of such an archive stay, with a warning, also below a private directory. Only `--remove-from` with a path in it, `remove` or `archives remove` overrides that.
  An archive is another job's if its last publish was its own and the source has nothing there, or if its last retained publish names another source directory.
  A publish that would write into it while omitting some of its paths fails, because that write becomes the archive's last publish, and only the history would then protect it.
- **Rejected:** the last publish alone. One `publish /srv/mirror/debian --prefix /debian`, as in an import by parts, would end the outer job's deletions there for good. The author does not tell jobs apart either, since they can share a credential.
- **Cost:** One request for the history when a deletion reaches a nested archive that the source has. A job that pruned other jobs' prefixes with `--delete` now needs `remove`.
- **Test:** `scripts/test-regressions L618`, with a private parent, a stray file, a replaced parent and a removal list.
