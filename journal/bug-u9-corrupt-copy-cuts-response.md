# U9: a corrupt copy on one origin cuts a response (open)

**Found by** the history tester (a model).

**Symptom.** The request that first reads a corrupt part of an origin's copy is reset, although other origins have the file. No wrong byte is sent,
and the origin then repairs its copy.

**Cause.** An origin computes tags only from its own copy, and a failed read ends the response.

**Not fixed.** Waiting for the repair inside the read would hold shared tagging threads during a copy between origins. The scheduler would have to
suspend the stream instead, and there was no time for that.

**Tests.** `cases/u9.txt`, expected to fail.
