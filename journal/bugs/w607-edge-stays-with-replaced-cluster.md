# W607: an edge that could not reach the replacement served the replaced cluster

- **Found by:** an independent test (a model).
- **Symptom:** a backup was restored on one origin while the former majority ran. An edge that reached only that majority served replaced files, while another edge, which reached both, served the new ones.
- **Cause:** only the replacement's own origins could tell a node. The second edge's polls told the former cluster, but edges are not trusted.
- **Fix:** a follower carries a notice that an origin of the replacement has signed. The former origins share it, store it, and refuse clients and commands. See [cluster identity](../cluster-identity.md#leaving-a-replaced-cluster).
- **Cost:** nothing is sent unless a replaced cluster answers. Each read barrier reads one more lock. [W790](w790-edge-reaches-no-informed-node.md) remains.
- **Test:** `W607`, also across a restart, and with only one informed origin.
