# L941: two concurrent commits that need an unnoticed lost page stop the site (open)

- **Found by:** a test of the fix of [L612](l612-command-needs-lost-page.md) (a model).
- **Symptom:** a page is lost on every origin, and none has read it since. One `remove` empties the next page, and a concurrent one removes the first path after that. Every path then gives 503.
  If they run one after the other, the second is refused and the site serves.
- **Cause:** the leader tries each command on the applied state, which lacks the commands in flight. Only both removals together join a page with the lost one. Commands run one at a time only once a read has failed.
- **Why it stays:** no fix was built. Running all commands one at a time would allow one commit for each round trip, where the site promises 20 a second between continents. Trying each on top of those in flight is exact
  only if the log has them in that order, and with read groups each waits for its own `Prepare` in between. The page scrub limits the time for which a loss goes unnoticed.
- **Test:** `L941` is an expected failure. It turns the scrub off.
