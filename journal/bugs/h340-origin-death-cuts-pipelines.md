# H340: the death of an origin cut apt's packages

- **Symptom:** a response on a kept-alive or pipelined connection ended with its tags. apt failed even a complete one if the EOF followed it directly.
- **Cause:** only a connection's last response had a descriptor, and the edge sent its FIN at once.
- **Fix:** open descriptors and a delayed shutdown; see [pipeline-takeover.md](../pipeline-takeover.md).
- **Tests:** `H340`, of which two cases are `--manual`, and `pipeline_takeover` and `lying_edge` in the simulation.
