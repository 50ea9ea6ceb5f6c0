# U806: origins may take healthy edges for down (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** [by reading](../fleet-review.md), with two silent forwarders and a round trip of over 1 s. A peer's share of the fill thread also follows its number of requests.
- **Cause:** the heartbeats' path then takes longer than their timeout.
- **Untried remedy:** scale that timeout with the round trip.
- **Test:** none. It has not been run.
