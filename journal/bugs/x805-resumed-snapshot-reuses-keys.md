# X805: an origin that is resumed twice from a memory snapshot reuses keys (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** by reading, both copies tag different records under one key and sequence number. Only the manual forbids this.
- **Cause:** nothing tells the process that it has been copied.
- **Untried remedy:** end all connections when the kernel reports a new VM generation ID.
- **Test:** none. It needs a hypervisor.
