# W59: through `proxy`, `curl --etag-compare` keeps a truncated file (open)

- **Found by:** the fields tester (a model).
- **Cause:** curl saves the tag before the body has arrived (W48), and the proxy sends it in the head.
- **Left to try:** a trailer, as the site sends for a first download. No attempt was made.
- **Test:** `cases/w59.txt`, expected to fail.
