# H511: cancelled reads closed the connection between two origins

- **Found by:** an independent test (a model), in the logs of two runs on a starved machine: `remotely-reset pending-accept streams reached limit (20)`.
- **Cause:** the HTTP/2 library closes a connection once 20 requests are reset before it has accepted them. An origin that lacks content hedges each read after 100 ms
  and cancels the losers, so a short stall of a peer ended every other transfer on that connection. Which of an origin's requests had been cancelled in those runs is inferred.
- **Effect:** one request got 503 in the seconds after a restore in which this happened six times. The run did not record its reason, so the link is not proved.
- **Fix:** origins are exempt from that limit. Other roles keep it.
- **Test:** `scripts/test-regressions H511`.
