# U9: a corrupt copy on one origin cut a response

**Found by** the history tester (a model).

**Symptom.** The request that first read a corrupt part of an origin's copy was reset, although other origins had the file. No wrong byte was sent.

**Cause.** An origin computed tags only from its own copy, and a failed read ended the response.

**Fix.** A task whose read finds damage moves to a thread of its own, with the tags that it has so far. That thread takes the segment from another origin, verifies
it, and finishes the task. It uses the route of the blob exchange, so origins of 0.3.0 answer too. Waiting for the repair instead would stall a download for the copy of a whole image.

**Cost.** One thread. If no origin sends the segment, the cut comes up to 8 s later. Once the copy is known to be
corrupt, a first request for it still gets 503 until the repair.

**Tests.** `U9`.
