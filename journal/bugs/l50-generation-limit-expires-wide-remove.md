# L50: `max_generations` expired a generation of a small archive

- **Found by:** the successors tester (a model). Release 0.3.0 fails too.
- **Symptom:** after `remove /ubuntu/x /debian/x`, publishes at `/` reached `max_generations` and expired that generation, although it was `/debian`'s second newest.
- **Cause:** the limit counted a generation only for the archive that contains its prefix. L48's fix covered only expiry by count and age.
- **Fix:** it also counts for each inner archive that it has changed. [L58](l58-limit-spreads-root-job.md) has the rule and its limits.
- **Cost:** above the limit, two tree lookups per generation and archive inside its prefix.
- **Test:** `L50`, which fails without the fix.
