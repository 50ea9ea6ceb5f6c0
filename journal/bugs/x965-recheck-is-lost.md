# X965: a delayed redaction goes unnoticed after a restart or a change of the collector (open)

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** a PUT without `If-Match` arrived after the deletion of its pack and a restart of the origin. The taken-down content stayed.
- **Cause:** the rechecks of [X895](x895-delayed-redaction.md) and [X963](x963-delayed-redaction-undoes-deletion.md) are in the memory of the origin that sent the PUT, and run only while it collects. A new collector reads each recorded pack once, at its start.
- **Why it stays:** a deleted pack would have to stay in the catalog for one more interval, which needs replicated state.
- **Test:** `X965`, an expected failure.
