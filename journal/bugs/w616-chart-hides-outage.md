# W616: the status page's charts hide an outage

- **Found by:** an independent test (a model).
- **Symptom:** 14 s after all 12 edges were killed, the chart read 10 beside a tile of "0 of 12". The origin share's figure could be the previous minute's.
- **Cause:** the chart drew each minute's rounded mean, and took the last finite point as its figure.
- **Fix:** each origin keeps a minute's least count of edges, and the figure is the present count. Another chart has a figure only if the newest minute has a value.
- **Cost:** the choice of the origins whose count of delivered bytes is used now compares minimums too, so one that missed edges for a moment is left out for that minute.
- **Test:** `W616`.
