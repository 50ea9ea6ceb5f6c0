# W5: clients mixed or kept releases after a redirect moved

- **Found by** the clients and follow-up testers (models). wget, axel and lftp joined two releases or kept the old one, and pacman got its database as the signature.
- **Cause.** A redirect's history travelled in the parameter `redirect-changed`, for guessed clients only. Others show their `Range` only to the
  target, follow a listing's links, name files after the parameter, or append `.sig` to it.

## Fix

The parameter is gone. Each worker indexes the recorded redirects by target (`redirect_index.rs`). A file's URL inherits the guard and the
date of every URL that leads to it and has had other content. An exact redirect to a directory covers the files below it.

A former target keeps the guard since W31, and its inherited date since W43. Later moves do not redate it. Content that replaces a
file there has its publish time, which exceeds any inherited date.

A chain passes each target once: with `/pub` redirecting to `/`, every file would otherwise have the aliases `/pub/x`, `/pub/pub/x` and so on.

## Cost

Files that differ from the earlier target's are guarded at their own URL, and mirrors of the target transfer them again, some twice.
Listings still show the files' own dates, as under a changed root. A request examines up to 1,024 aliases. No format changes, but an origin
of 0.3.0 that gets only the target's request knows nothing of the move.

## Tests

`scripts/test-regressions W5`; `crates/http/src/tests/redirect_targets.rs`. The seeded test of `url_history.rs` now checks the final URL too.
