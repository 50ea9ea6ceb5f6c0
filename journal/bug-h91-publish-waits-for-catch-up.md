# H91: After one interruption of a majority's catch-up, every publish waits for its end (open)

- **Found by:** the copies tester (a model). Release 0.3.0 passes.
- **Cause:** A pause of the source fails the rest of the round of repair. That list stands until the next round ends, and L38's fix waits for all of it.
- **Failed attempt:** ignoring the list once fewer blobs are missing than it has. The case still failed, probably because that count falls only after a whole pack.
- **Why it stays:** Undoing L38's fix would confirm single copies again. A record of repeated uploads in the catalog, as for H90, is left to try.
- **Test:** tests/regressions/cases/h91.txt, expected to fail.
