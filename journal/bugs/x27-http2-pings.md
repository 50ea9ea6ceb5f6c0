# X27: HTTP/2 pings bypassed the uplink cap

**Found by** the connectors tester (a model).

**Symptom.** An edge that flooded `PING` frames got replies above the cap.

**Cause.** The HTTP/2 library answers `PING`, `SETTINGS` and invalid frames itself, so no route's limit saw them.

**Fix.** The server reads the frame headers of edges and steering nodes. Every frame that is not a request's head, its first `DATA` or a reset counts as
a refusal, and beyond the rate of refusals the credential's connections are not read.

**Cost.** Those replies, like refusals, are limited to 200 a second per edge but not charged to the cap.

**Tests.** `X27`.
