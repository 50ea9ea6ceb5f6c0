# H611: an edge refused a site without an identity whose origins had all been replaced

- **Found by:** an independent test (a model).
- **Symptom:** an edge was upgraded before its origins of release 0.4.0, which then moved to new machines. At its next start it refused the only origin that it listed, and nothing gave the cause.
- **Cause:** a record without an identity trusts only its members, and was not saved when they changed. That refusal had no message.
- **Fix:** each change of the members' names is saved. If the configuration lists no recorded member and none has answered, the node chooses as one without a record does. The log and `doctor` name a refusal and its remedy.
- **Cost:** none.
- **Test:** `recorded_members_without_an_identity_yield_to_a_configuration_that_lists_none_of_them`. The case with real processes is deleted: it needed origins of 0.4.0 beside a new edge, which is now refused.
