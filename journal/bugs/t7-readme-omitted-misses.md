# T7: The README showed only the passing runs

- **Found by:** a review of the history (a model).
- **Cause:** 697d566 removed the losses in outages and the origin's share from cold caches from the README's figures.
- **Fix:** The README gives the misses beside each headline figure, and names the commits that were measured.
