# B20: an oversized request without `Content-Length` got 400

**Found by** the connectors tester (a model).

**Cause.** The extractor mapped every failed read of a body to 400, also the route's length limit.

**Fix.** That error gives 413.

**Cost.** None.

**Tests.** `B20`.
