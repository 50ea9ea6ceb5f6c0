# X608: a restore revived a used join token

- **Found by:** an independent test (a model).
- **Symptom:** a second key got the certificate of a running edge. A return to an old disk with `recover --accept-data-loss` did the same.
- **Cause:** the restored invitation had no claimed key. Claims of paths also outlived the loss, and delayed the first publish by 15 s.
- **Fix:** from catalog format 8, `RecordHistoryLoss` expires every unclaimed invitation and ends all claims. `restore` and a forced recovery raise the format before it, the latter if every running origin can.
- **Cost:** an edge that had not joined needs a new token; `restore` names those.
- **Test:** `X608`, and `loss_of_history_ends_claims`.
