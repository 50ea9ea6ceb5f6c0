# L950: a long publish ignored a replacement that answered after one second

- **Found by:** the tester of the cluster identity's fixes (a model).
- **Symptom:** a publish of 5 s was confirmed by a replaced cluster, although the replacement had answered it after 1.2 s. No client got the files, and every later publish did the same.
- **Cause:** [L613's](l613-command-confirms-at-other-cluster.md) survey ended a second after its start, even if the command went on. A connection, a request and a read barrier take four round trips, which is over a second between some continents.
- **Fix:** the second only limits how long the survey prolongs a command. Answers count until the command ends.
- **Limit:** a command that ends before the answer still misses it. Such a replacement is unreachable for that command, as in [W790](w790-edge-reaches-no-informed-node.md). A longer wait would slow every command beside a paused origin.
- **Cost:** none for the command. Beside a silent origin, a new record is stored when the command ends or that request times out.
- **Test:** `L950`.
