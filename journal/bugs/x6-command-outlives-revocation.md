# X6: a command took effect after its author's revocation

- **Found by:** the operations and follow-up testers (models).
- **Symptom:** a publisher's commit, and an administrator's `origins remove`, took effect after `revoke` had returned.
- **Cause:** the credential was checked only when a request arrived.
- **Fix:** in catalog format 5 the log entry names its credential, and the state machine refuses it after a revocation. A change
  of the members records its author, whom the leader checks before each step.
- **What remains:** a cut-off origin gets the same messages whether or not an edge was revoked. It could end every response and fill when it loses
  its quorum, but downloads are promised to survive that. A `revoke` that waited for it would only report the same exposure, and fail whenever an origin is down.
- **Failed attempt:** a time limit. An origin ended its connections after 3 s without a quorum. The open case passed, but a `passthrough` download was then also cut when the two other origins
  were killed and nothing was revoked; today it completes. The origin cannot tell the two apart, so any limit cuts the honest downloads that outlast it and leaves the revoked edge those that do not.
  That edge gets only published content, within its share of the uplink, so the limit was not kept.
- **Cost:** one more log entry for each change of the members. Nothing changes until all origins are upgraded.
- **Test:** `X6`; `revocation_stops_a_commit_but_does_not_hide_an_earlier_one`.
