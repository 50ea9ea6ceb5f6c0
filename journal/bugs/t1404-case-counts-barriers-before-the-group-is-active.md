# T1404: H211's case counted barriers before the new read group was in use

- **Found by:** a full test run on a busy machine, and then 1 of 64 runs on eight busy cores.
- **Cause:** the case's 20 requests could all fall between the change of the group and its first regional barrier. In the repeated failure, that came 1.2 s later, in the expected group.
- **Fix:** the case repeats those requests for up to 10 s, and still checks every answer. It no longer shows how soon the group is in use.
- **Test:** `scripts/test-regressions H211`.
