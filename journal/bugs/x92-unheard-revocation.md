# X92: a stolen origin credential can take a node that has not heard of its revocation (open)

- **Found by:** an independent test (a model) of the [cluster identity](../cluster-identity.md).
- **Symptom:** as in [X90](x90-revoked-origin-replaces-site.md), for an edge or a DNS server that was stopped during the revocation, has no record, or is reached before it. The node serves the thief's content until the CA is rotated, and refuses the site until its record is deleted.
- **Cause:** any listed origin's credential can declare a replacement, because a real replacement may have nothing else left.
- **Rejected:** returning when the former cluster says that it has revoked the announcer. A thief escapes by announcing a second replacement under another name, which the CA's key on an origin lets it sign.
- **Remedy not built:** a replacement that is signed with a key which no origin has, and which `restore` would then need.
- **Test:** `X92`, which is expected to fail.
