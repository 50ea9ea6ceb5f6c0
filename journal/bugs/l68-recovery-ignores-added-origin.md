# L68: a forced recovery ignored a running origin with the newest log

- **Found by:** the recoveries tester (a model). The first case was a regression from H127's fix; release 0.3.0 has the second.
- **Symptom:** an origin was added while another was cut off, and the rest were then lost. `recover --accept-data-loss` continued the cut-off origin's log, and dropped publishes that the added one had.
- **Cause:** H127's fix could not tell an origin that was added without this one's knowledge from a removed one. In the second case, the process had never read the new name.
- **Fix:** a survey counts a listed nonmember whose log is a later one of this cluster and makes it a member. The command goes to the survivor with the longest log.
- **Cost:** such a `recover` first asks each survivor for its status.
- **Test:** `L68`. Without the fix the first case fails, and the second if the command reaches the origin that was cut off.
