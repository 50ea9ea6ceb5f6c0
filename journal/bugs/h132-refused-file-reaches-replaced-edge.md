# H132: a refused configuration stalled a replaced edge's downloads

- **Found by:** the hostnames tester (a model). It was a regression from H129's fix.
- **Symptom:** `restart` refused a file with a wrong address for the only origin, but a replaced process took that address, and its downloads stalled.
- **Cause:** it applied the file every second without a check.
- **Fix:** it adopts an address once that origin completes a handshake there, as origins do (H97).
- **Cost:** a connection attempt each second, by each replaced process, for a wrong address.
- **Test:** `H132`, which fails without the fix.
