# H128: a removed origin cannot return at a new address without a reload

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** `origins add NAME NEW_ADDRESS` fails after `origins remove NAME`, and names the old address.
- **Cause:** an address in the file overrides the stored one, and a process reads the file only at its start, `reload` and `restart`.
- **Rejected:** forgetting the override at a removal. Origins that reach each other through different addresses, such as a NAT's, need it again when the origin returns. This was not built.
- **Test:** `H128`.

**Fixed later.** When an origin is added, and the address in the file does not answer but the new one does, each running origin uses the new one. An address that works, such as a NAT's, stays.
