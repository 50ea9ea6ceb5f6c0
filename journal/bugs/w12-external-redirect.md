# W12: clients kept an old file after a redirect left the site

- **Found** during development; the clients tester (a model) scripted it. `curl -z` and `wget -N` got 304 from another server whose file had an earlier date.
- **Cause.** That server compares the date of a copy that it never served.
- **Fix.** A redirect whose URL has had other content answers 412 to an `If-Modified-Since` before the change, and to `?version=`, which it cannot
  pass on. No redirect makes a client omit the field. apt is exempt: by its design an older index never replaces a newer one.
- **Cost.** Availability gave way to the right answer. A copy from the other server is refused too while its date precedes the change, since the
  two look alike. `resume_guard` on the redirect limits the refusal.
- **Tests.** `tests/regressions/http_semantics/test_external_redirect_keeps_old_file.py`; `redirect_to_another_server_refuses_conditions_of_an_earlier_copy`.
