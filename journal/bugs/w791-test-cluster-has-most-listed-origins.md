# W791: a node without a record follows a test cluster that has most of its listed origins (open)

- **Found by:** the fix of [W606](w606-edge-without-record.md).
- **Symptom:** a node was enrolled before `bootstrap`, and first starts when most of the origins in its file have been removed and run a test cluster. It serves that cluster. A command without a record does the same, and also uses any cluster that alone answers.
- **Why it stays:** the node has only its list, and gets the messages that it would get if the two clusters had each other's roles. Refusing every node without a record would stop each publisher of release 0.5.0, and each site that enrolls before its bootstrap.
- **Test:** `W791`, which is expected to fail.
