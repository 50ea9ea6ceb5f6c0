# L48: A generation that changed several archives expired early

- **Found by:** the runbooks tester (a model). Release 0.3.0 fails too.
- **Symptom:** after `remove /ubuntu/x /debian/x`, another archive's publishes expired that generation, although it was `/debian`'s second newest.
- **Cause:** a generation was kept only for the archive that contains its prefix, here none.
- **Fix:** it is also kept for each archive inside its prefix that it has changed. Catalog format 6 can narrow a generation to several prefixes.
- **Rejected:** narrowing it to their common parent, usually `/`. Two idle archives would then keep all other archives' files of that time for good.
  Before format 6, such a generation does stay whole.
- **Cost:** the content of those generations. `history` names only the first of the prefixes.
- **Test:** `L48`, which fails without the fix.
