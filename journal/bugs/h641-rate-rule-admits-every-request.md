# H641: a rate rule admits more than it can serve

- **Found by:** an independent test (a model).
- **Symptom:** 200 clients of one allowance of 1 MB/s all got 200, and the median then waited 30 s for a byte, instead of getting 429.
- **Cause:** `traffic/allowance.rs` counts only slices that were sent, so all requests that arrive during a delay see the same balance.
- **Fix:** a paced body is charged one slice ahead: the first at admission, and the next whenever one is sent, up to its length. Every waiting body is thus in the balance that a new request sees.
  Charging only the first slice early would leave a body out of the balance during its second wait.
- **Cost:** an aborted download has paid for one slice that it did not get. An allowance of 1 MB/s admits 53 long downloads at once.
- **Test:** `H641`; `waiting_bodies_count_against_later_requests` and `paced_body_is_charged_to_the_rate_once`.
