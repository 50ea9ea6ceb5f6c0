# W230: a busy site refused every change of its settings

- **Found by:** an independent test (a model), by reading.
- **Symptom:** once sustained publishes had taken the latest date an hour ahead, `splitkey settings` failed with `the catalog's dates are too far ahead of the clock`
  for as long as they ran. At 20 publishes a second that state begins after three minutes.
- **Cause:** the origin read the latest date, waited 2 s, and allowed only the date after it. The publishes had advanced the latest date with the clock meanwhile.
- **Fix:** it reads the latest date after the wait. While a date is withheld it allows three more, for the time until the update is in the log.
- **Rejected:** giving the settings the withheld date. Epochs and the periods of rules need that date to differ from that of all earlier content.
- **Cost:** such an update takes the dates about 2 s past the hour, which the leader's releases regain in about 10 s. A loop of updates on such a site can extend the lead.
- **Test:** `W230`, which fails without the fix.
