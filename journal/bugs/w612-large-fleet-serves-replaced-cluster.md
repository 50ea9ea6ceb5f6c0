# W612: most edges of a large fleet served a replaced cluster for up to two minutes

- **Found by:** an independent test (a model).
- **Symptom:** edges whose three contacts were in the former cluster found the replacement only at their next visit of its origin.
- **Cause:** the former leader knew of the replacement, but only refused publishes. It told neither the other origins nor any edge.
- **Fix:** it tells the other members, which refuse clients and end their followers' long polls with a mismatch. An edge drops such a contact and takes the next origin, until it reaches the replacement. Edges of release 0.5.0 do so too.
- **Rejected:** polling every origin from every edge, which would raise the idle cost of a fleet with the number of origins.
- **Cost:** none while no replacement runs.
- **Test:** `W612`.
