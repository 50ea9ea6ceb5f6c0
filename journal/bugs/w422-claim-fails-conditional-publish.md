# W422: A claim made `--if-generation` fail

- **Symptom:** exit 3 with "the catalog is at generation 2, not at generation 2". A job that repeats a publish after exit 4 takes that for a later commit, and drops its publish.
- **Cause:** a conditional command took any conflict as final, but a [claim](../claims.md) causes one without a commit. Only a publish of one batch waits before it opens, and only for the claims that exist by then.
- **Fix:** only a failed check of the condition is final. After any other conflict the command checks again, and claims its paths like any other.
- **Test:** `W422`.
