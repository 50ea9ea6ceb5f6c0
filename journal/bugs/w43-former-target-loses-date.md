# W43: A file's date went back when a redirect moved on

- **Found by:** a tester (a model), as a lead; a developer (a model) reproduced it.
- **Symptom:** `wget -r -N` had followed `/latest` to release 2 when the redirect moved again. It got 304 for its copy of release 1,
  which had the same modification time, and exited 0.
- **Cause:** a target had the redirect's date only while the redirect led to it. The catalog kept only a rule's last change, so the
  removal overwrote that date.
- **Fix:** catalog format 5 also keeps the first and the last addition of each removed rule. A former target has the date that the
  rules before the removal gave it, until it changes. That precedes the next target's date.
- **Rejected:** taking the date from the previous rule's removal needs no new state, but loses it when a redirect moves back.
- **Limit:** targets of redirects that were removed before format 5 keep their own dates, so the upgrade changes none.
- **Cost:** each removed rule is stored twice, and a request examines each former alias twice. `wget -N` gets 200 instead of 304 for
  such a file, as it did while the redirect led there.
- **Test:** `W43`, which fails without the fix; `former_target_keeps_the_date_that_it_has_inherited`.
