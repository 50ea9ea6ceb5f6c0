# U1: a retired link closed before its last frames

**Found by:** a run of `scripts/test` on a busy machine.

**Symptom:** `successor_of_the_only_origin_takes_over_and_each_process_logs_its_part` once saw `link_lost` instead of
`handed_over`.

**Cause:** By reading: `Detach` and the last credit are deferred frames. A sweep within their delay found the retired link without
connections, and closed it with the frames unsent. The original run could not be repeated, so this explains the symptom without
proving that it was that run's cause.

**Fix:** A responsive link is not closed while it has unsent frames.

**Cost:** None.

**Test:** `retired_link_sends_its_deferred_frames_before_it_closes`.
