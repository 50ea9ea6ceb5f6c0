# L58: a job across many archives expired a quiet archive's generations

- **Found by:** the notices tester (a model). No release has the bug.
- **Symptom:** at `max_generations`, `/debian` lost one of its 8 generations while `/` kept 40.
- **Cause:** since L50's fix, each generation of the job counted only for the inner archive that it changed.
- **Failed attempts:** three rules that count a generation for one archive: by prefix (L50), by fewest commands (L56), and by fewest changes (this bug).
- **Fix:** a generation counts for all of its archives: the innermost that contains its prefix, and each inner one that it changed, as far as it is retained for them.

## Invariant

An archive's *surplus* is what precedes its newest `retained_generations`. Past `max_generations`:

1. While any archive has a surplus, the expired generation is in the surplus of an archive with the most generations.
2. It is the oldest of those that are in the surplus of all their archives. If there is none, it is the one whose least number of successors in any of its archives is greatest.
3. Without a surplus, the directory with the most distinct generations loses one, again by that number.

The counts include the current generation. Without it, an idle archive with 16 tied with an active one with 17, and lost.

## Limits

If the whole surplus of the largest archive is among other archives' newest, one of those loses a generation too. Sparing it
means reducing a smaller archive, which is this bug. `max_generations` overrides retention (EXC-20).

- **Cost:** with 200 archives at the limit, one run of development builds had 38% more origin CPU time.
- **Tests:** `L58`, and `generation_limit_reduces_the_largest_archive`, which checks rule 1 and the first half of rule 2 against the trees' contents for 300 seeds.
  Both fail without the fix. `generation_limit_counts_a_generation_for_each_of_its_archives` has examples of the rest. The `--shared` case showed the limit, and passes since the change below.

## Closed by [archives as records](../archives.md)

In catalog format 7, each archive has its own versions, and a generation is charged to one archive. The largest loses its version, and a small one that shares the generation keeps its own.
