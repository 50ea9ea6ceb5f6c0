# H805: draining a slow node closes connections under requests (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** 16 to 28 requests of a run at a lossy edge met a close. See [origin outliers](../origin-outliers.md).
- **Cause:** a draining node closes connections that have been idle for 1 s.
- **Untried remedy:** wait 15 s, or close only after a response.
- **Test:** none yet. It is a race.
