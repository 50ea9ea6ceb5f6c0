# X1001: contacts can withhold a change just after a start (open)

- **Found by:** the model that [replaced the polls](../table-versions.md), from its design.
- **Symptom:** none observed. An edge connects to its three contacts at once, and to the other origins about 4 s apart. Until it reaches one that announces a change, the contacts can withhold it.
- **Cause:** connecting to all origins at once would add 32,000 handshakes to the restart of a large site ([H300](h300-restart-with-slow-packet-processing.md)).
- **Untried remedy:** carry the versions on the relay links, which are open anyway.
- **Test:** none.
