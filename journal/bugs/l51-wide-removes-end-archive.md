# L51: Commands across archives made the catalog forget an archive

- **Found by:** the successors tester (a model), with a model check of random commands. Release 0.3.0 fails too.
- **Symptom:** after 16 commands like `remove /debian/x /ubuntu/x`, another archive's publishes expired every generation of `/debian`.
- **Cause:** the catalog recorded an archive only while a generation had its prefix inside it or was narrowed to it. The last publish
  expired while its 16 successors, whose prefix is `/`, were still whole.
- **Fix:** in catalog format 6, an existing archive also stays recorded while it differs between the oldest and the current generation.
- **Rejected:** recording it for as long as its directory exists. `max_generations` would then not bound that list.
- **Limits:** an archive with a single retained version shows no difference. With `retained_generations = 1`, the number of its newest
  generation can therefore still expire; the current generation has the same content.
- **Cost:** a directory that was once published at its own prefix keeps its own history while commands at an enclosing prefix change it.
- **Test:** `L51`, which fails without the fix.
