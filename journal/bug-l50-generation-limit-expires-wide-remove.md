# L50: `max_generations` expired a generation of a small archive

- **Found by:** the successors tester (a model). Release 0.3.0 fails too.
- **Symptom:** after `remove /ubuntu/x /debian/x`, publishes at `/` reached `max_generations` and expired that generation, although it was `/debian`'s second newest.
- **Cause:** the limit counted a generation only for the archive that contains its prefix. L48's fix covered only expiry by count and age.
- **Fix:** of that archive and the inner ones that the generation has changed, it counts for the one that the fewest generations have changed ([L56](bug-l56-limit-picks-busiest-archive.md)).
- **Limits:** a generation counts for one archive only. If commands across archives make that one the largest, it loses its oldest, which
  another archive may share. `max_generations` overrides retention (EXC-20).
- **Cost:** above the limit, two tree lookups per generation and archive inside its prefix.
- **Test:** `cases/l50.txt`, which fails without the fix.
