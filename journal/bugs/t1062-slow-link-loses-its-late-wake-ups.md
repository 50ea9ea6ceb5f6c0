# T1062: the tests' slow link was slower than its rate on a busy machine

- **Found by:** CI, once: `H121 2048` had five of ten packages at its timeout.
- **Cause:** `SharedLink` slept 11 ms for each packet, and scheduled the next one from the time at which it woke. Each late wake-up was lost, and the case needs 83% of the nominal rate.
  At a load average of about 200, the link carried 85%, 86% and 92% of its rate, and apt had 86%, 88% and 94% of the bytes. So the proxy wasted nothing. CI's own run recorded no rate.
- **Fix:** a packet that was already waiting is scheduled from the due time of the one before. The link's mean rate still cannot exceed the nominal one.
- **Test:** at the same load, apt had all bytes in two runs of two. The limits of `H121`, `H109` and `H119`, which use the link, are unchanged.
