# B58: DNS denied an ancestor of one of its host names

- **Found by:** the downloads tester (a model). Release 0.3.0 fails too.
- **Symptom:** with `mirror.example` and `ftp.de.mirror.example`, `de.mirror.example` got NXDOMAIN, which denies every name below it.
- **Cause:** a zone looked for descendants only among its own records.
- **Fix:** the other host names count too.
- **Cost:** a wildcard no longer matches such an ancestor, as for any empty non-terminal.
- **Test:** `B58`, which fails without the fix.
