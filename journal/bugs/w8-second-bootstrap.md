# W8: a second `bootstrap` counted as the first

Found by the operations tester (a model). An enrolled administrator ran the first bootstrap. After the loss of all
catalogs, one from the directory of `init` recorded no loss, and curl joined two versions.

## Cause

A marker file from `init` stood for "never bootstrapped", and a bootstrap removed only the one beside its own
configuration.

## Fix

`init` writes no marker, and only `--first` means that no cluster came before. Removing the marker in more commands
cannot cover a first bootstrap from a copy of the directory, which leaves no trace in the original.

## Cost

A new site needs `bootstrap --first`. Without it the site works, but its first files get new dates and the resume guard.

## Test

The second case in `scripts/test-regressions W8`.
