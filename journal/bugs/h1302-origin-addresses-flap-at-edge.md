# H1302: an edge alternates between the origins' addresses for each other (open)

- **Found by:** an independent test (a model).
- **Symptom:** some origins listed each other by host name and the others by IP address. An edge whose only listed origin was down reset 0.4 to 3.6% of its clients, for as long as that lasted. Release 0.5.0 reset 12%.
- **Cause:** a cluster report has its sender's configured addresses, and its version covers them. So each announcement of the other group makes `FollowerState::apply_report` replace the members, and the edge drops its links to every discovered origin at once.
- **Same mistake elsewhere:** by reading, while an origin's new address has reached only some origins. An edge also adopts addresses that only origins can reach.
- **Untried remedy:** keep a discovered origin's address while it answers there.
- **Test:** `scripts/test-regressions H1302`, an expected failure.
