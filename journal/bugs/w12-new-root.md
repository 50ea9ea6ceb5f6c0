# W12: a new name in `roots` lifted a redirect's guard

- **Found by** the follow-up tester (a model). `curl -L -C -` joined two releases after the site took over the name of a redirect's target.
- **Cause.** Former redirects were classified by the current `roots`, so another server's URL became a catalog path that had never held anything.
- **Fix.** A target under another host name counts as other content unless it leads to the current file. The history does not say whose name it was at the time.
- **Cost.** When a redirect to an absolute URL moves, files with the same content are guarded and redated too.
- **Tests.** `tests/regressions/http_semantics/test_new_root_lifts_redirect_guard.py`; `new_root_keeps_the_guard_of_a_redirect_that_left_the_site`.
