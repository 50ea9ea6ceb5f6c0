# H39: after one cut, pacman never got a package at a guarded URL

- **Found** by the downloads tester (a model). Every further `pacman -S` failed with "HTTP server doesn't seem to support byte ranges". No release has the bug.
- **Cause.** The fix of W11 answered pacman's resumptions with 412. libcurl reports that as a range error, after which pacman keeps its `.part` file.
- **Fix.** pacman and Pamac get 416, which libcurl passes on as a status. pacman deletes the file, and its next run succeeds. Pamac was not run.
- **Rejected.** An exemption for versioned names or repository directories would let `pacman -U URL` join two versions there again.
- **Cost.** One more failed run after a cut than with 0.3.0, and a whole download.
- **Test.** `scripts/test-regressions H39`.
