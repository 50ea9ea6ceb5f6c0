# H1302: an edge alternates between the origins' addresses for each other

- **Found by:** an independent test (a model).
- **Symptom:** some origins listed each other by host name and the others by IP address. An edge whose only listed origin was down reset 0.4 to 3.6% of its clients, for as long as that lasted. Release 0.5.0 reset 12%.
- **Cause:** a cluster report has its sender's configured addresses, and its version covers them. So each announcement of the other group makes `FollowerState::apply_report` replace the members, and the edge drops its links to every discovered origin at once.
- **Same mistake elsewhere:** by reading, while an origin's new address has reached only some origins. An edge also adopts addresses that only origins can reach.
- **Fix:** a follower keeps a discovered origin's address once a poll has succeeded there. The latest report's address applies after a failed poll, a refusal, the origin's removal or the cluster's replacement.
- **Cost:** no traffic. If an origin's old address falls silent, the edge adopts the new one only when a poll times out, and uses the other origins meanwhile.
- **Test:** `scripts/test-regressions H1302`.
