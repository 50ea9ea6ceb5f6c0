# X618: TCP clients can take all file descriptors of the DNS server

- **Found by:** an independent review (a model), which read the library's source and ran it once.
- **Symptom:** with 1,100 connections and a limit of 1,024 descriptors, the server spun on one core and failed every probe.
- **Cause:** hickory's TCP listener has no limit on connections, and repeats a failed `accept` at once.
- **Fix:** the server accepts with the listener of the other ports, which pauses after an error, and keeps 256 connections for each address that it listens on.
  One more replaces the oldest of the client address that has the most, by the code of the metrics port.
- **Cost:** a malformed query over TCP closes its connection instead of getting `FORMERR`, as it is ignored over UDP.
- **Test:** `X618`.
