# X703: a publisher for one directory can keep the expired paths of every archive public

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** a credential for `/other` commits 200 generations with the description of the leader's removals. A path of `/debian` that `--delete-after 2s` omits is then still served
  after 20 s (PUB-11, PUB-26, CRED-1). By the code it stays for an hour after the latest such commit, so one more each hour postpones every removal for as long as 200 are retained.
- **Cause:** `find_paced_removal_time` in `crates/replication/src/expiry.rs` selects generations by their description, which the publisher chooses, and not by their author.
- **Fix:** an origin changes that description in any commit that a client sends. That also protects the publisher's check of later generations, which reads it.
- **Cost:** none.
- **Test:** `X703`, `retention/test_description_postpones_every_expiry.py`.
