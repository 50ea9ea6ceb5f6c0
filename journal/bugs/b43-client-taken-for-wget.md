# B43: A client with OkHttp's fields got 200 instead of 304

- **Found by:** the budgets tester (a model).
- **Symptom:** with `Accept: */*`, its revalidation of a new file transferred the whole file.
- **Cause:** W40's fix took those fields for wget's in any order.
- **Fix:** `Accept-Encoding: gzip` must precede `Connection`, as it does in wget.
- **Cost:** none.
- **Test:** `B43`, which fails without the fix.
