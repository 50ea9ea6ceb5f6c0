# B543: `backup` missed damage to a preserved catalog

- **Found by:** [T433](t433-review-of-index-and-backups.md), from reading. No release has it.
- **Cause:** it read only the trees of `catalog.generation-N`, while `restore` needs every page.
- **Fix:** each run reads them all, and exits with 1 if one is damaged, as it did for a tree.
- **Test:** `B543`.
