# H614: one page that every origin had lost kept the site down after a restart

- **Found by:** an independent test (a model).
- **Symptom:** all three catalogs counted as lost until `recover --accept-data-loss`.
- **Cause:** an origin reported its disk as damaged once it had met an unreadable page. That condition means that acknowledged entries may be missing, which no page affects.
  It also let one such page on one of two origins prevent their recovery.
- **Fix:** the report has the log's condition alone.
- **Remains:** [H772](h772-lost-page-prevents-blob-index.md).
- **Test:** `H614`.
