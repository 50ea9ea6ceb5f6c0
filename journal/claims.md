# Claims for commands that keep losing

## Problem

A command loses if another changes what it has compared. `rollback` and `publish --delete` compare their whole prefix, so beside continuous change lists they lost every attempt
(H350). A comparison that outlasted the archive's newest versions lost its base generation to thinning, without any conflict (H351). Frequent publishes without changes did the same to another job (H65).

## Options

| Option | Result |
|---|---|
| Drop the command's changes to the paths that others have changed since its base | The site ends as if it had run first, but readers have seen the others without it. A confirmed `--delete` would leave a tree that was never its source |
| Let the command overwrite them | An old scan undoes a confirmed change (L16) |
| Compute a rollback in the state machine | Its guards for secrets, private paths and nested archives are the publisher's, and it does nothing for `--delete` |
| `hold` first, as the manual advised | The change lists fail instead of waiting, and a killed command leaves the hold |
| A lock in the leader's memory | Commits in flight pass it, so the command cannot tell when to read its base |
| A claim in the log (chosen) | The entry's position is the base generation, and no publish of its paths commits after it |

## Design

- **A claim only adds conflicts.** Every check of footprints stays, so an expired or lost claim costs an attempt and never a change. No new rejection exists, so publishers of 0.4.0 understand the outcome.
- **After two losses, and only of the compared paths.** A claim of the prefix at the first loss would serialize a whole archive whenever two change lists meet at one index file.
- **In order.** A claim waits for the earlier ones that overlap it. Granting one whenever no other overlaps would let narrow claims starve a wide one.
- **Blocked publishes wait at their origin, before they are opened.** 30 s of change lists are 600 publications, and a credential may have 256 open. One that meets a claim only at its commit conflicts, and soon has a claim of its own.
- **Removals, holds, takedowns and rollbacks pass claims,** because they can be urgent.
- **A claim without paths** only keeps the version that its command reads out of thinning. So a slow publish that conflicts with nothing delays nobody.
- **An upload of over 16 MiB releases the claim,** once. The attempt probably loses, but its blobs stay reserved, so the next one is short.
- It expires on the counter of elapsed time, 15 s after its last renewal. The renewals are a task of their own, because a scan blocks the command's thread.

## Limits

A `--delete` whose scan takes over 10 minutes with a warm hash cache still loses. A credential can delay the publishes that overlap its prefixes by 10 minutes for each of its 64 claims;
it could already make them lose every race. Continuous `remove` commands can still starve a rollback.

[A review](short-publish-review.md) found four bugs in the waits.
