# X21, X32: a finished download's MAC key stayed for 10 minutes

**Found by** the relay tester (a model), and X32 by the handovers tester (a model).

| Cause | Fix |
|---|---|
| The edge announced the end once, to one origin, and not at all without a usable link | It tells every origin, as soon as a link accepts |
| An origin that had finished a download died before it told the others. A stress run showed this after the first fix | The edge announces every end |
| An origin that was unreachable for 20 s missed the end, and offered the descriptor again | Ends wait for their receiver, which passes them on |
| A draining edge exited before its next sweep (X32) | It announces at once, and exits 250 ms later |

**Cost.** Two frames to each origin for each long download. The descriptors of an edge that dies still wait for the idle timeout.

**Test.** `X21` and `X32`; `end_of_a_download_reaches_a_holder_that_was_unreachable_for_a_minute`. The takeover test waits
for the release of all its downloads again (T1).
