# H108: H98 remained beside another name's valid certificate

- **Found by:** the fields tester (a model).
- **Symptom:** a third of one host name's connections failed.
- **Cause:** edges avoided an origin only if all of its certificates had expired.
- **Fix:** an edge chooses the origin by the client's server name. [H122](h122-retired-first-name.md) has the mechanism and its cost.
- **Failed attempts:** avoiding an origin for all names if any had expired caused [H117](h117-retired-name-fails-site.md), and counting only its first name caused H122.
- **Test:** `H108`, which fails without the fix.
