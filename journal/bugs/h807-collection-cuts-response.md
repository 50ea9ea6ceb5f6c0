# H807: collection can delete a file that a response still needs (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** by reading, the response is cut if retention is seconds, or the file was taken down.
- **Cause:** an origin can pin a blob after it has answered the collector, a [remote read's](../remote-reads.md) hold ends after 15 s without contact, and a digest lease can be lost before its first renewal.
- **Untried remedy:** keep released blobs for a minimum time that exceeds these windows.
- **Test:** none. Each is a race of milliseconds, or needs a second fault.
