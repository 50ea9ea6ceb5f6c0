# L613: a command exited with 0 at a cluster that is not the site

- **Found by:** an independent test (a model).
- **Symptom:** `publish` confirmed a generation at a test cluster on a removed machine, or at the majority that a restore had replaced. No client got the files. Every other command could do the same.
- **Cause:** commands stated no cluster, and took the origin that answered first.
- **Fix:** a command states the record beside its certificate, and origins refuse it for another ID or an earlier epoch. A survey of all listed origins, beside the command, makes the first record and finds a replacement; if another cluster could have taken the command, it exits with 4. A cluster that knows of its replacement refuses commands. See [cluster identity](../cluster-identity.md#leaving-a-replaced-cluster).
- **Cost:** one more request to each listed origin, on the connections that the first probe opens anyway. A command lasts at least until the farthest origin has answered, 1 s at most; a silent origin costs that second once a minute. In development builds on a busy machine, the median of 25 `ls` went from 36 to 34 ms with 3 origins, and from 23 to 26 ms with 24; with one origin paused, three in a row took 1,015, 22 and 18 ms. A test cluster needs a credential of its own.
- **Test:** `L613`.
