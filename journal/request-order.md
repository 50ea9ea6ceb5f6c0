# Delayed administrative requests

## Problem

`splitkey settings A` was sent to a follower whose link to the leader then stalled. The command failed over and exited 0, `settings B` was
confirmed, and when the link healed the first proposal committed and A was served again (15 of 15 trials). Each command was idempotent by
itself, and we had taken that for enough. `edges set`, `origins add`, `origins remove`, `declare-stopped` and `recover` had the same defect.

A request can wait in two places: between an origin and the leader, and in the socket of a paused origin. The second rules out any value that
the origin reads when the request arrives, so the command must fix it before its first attempt.

## Options

None was built but the last; the others fail on paper.

| Option | Result |
|---|---|
| A deadline in the request | Depends on clocks, which a suspended machine stops |
| A set of applied request IDs | Grows without bound, and lets an attempt that never committed undo a later command |
| One version for all administrative state | Unrelated commands conflict, such as `edges set` for 300 edges in parallel |
| A version for each subject | Correct, but the command must know the subject and ask for it, and a retry needs an ID too |
| The log position of a read barrier and a nonce; the state keeps the last ID of each subject (chosen) | One route serves every command. The state has one entry per edge and origin |

This is timestamp ordering. A command that begins after another was applied has a higher position. An equal ID is a repetition, and succeeds
without effect. Any other ID that is not higher is rejected with 409. Thomas's write rule would report success there, but an operator whose
failed command landed just before their next one would then be told that the wrong settings are in force.

The ID is an HTTP header. postcard has no optional fields, so a field would have needed a second route for each command.

## Commands that are not one log entry

- The leader commits the ID of a membership change first, and checks before each step that no later one has replaced it. A removal can wait
  for minutes in the blob check.
- `declare-stopped` can do harm with no later command: the region returns, is cut off, and the old request then dissolves a group that serves.
  So it is refused if a member was admitted after the ID's position.
- `recover` has no quorum, and so no barrier. It names the node ID of the origin that it is sent to, which every recovery replaces.
- A revocation cannot be undone, so only that of an origin is ordered, against `origins add`.

While the catalog has format 2, commands are applied as before. Refusing them would also refuse `origins remove`, the remedy for an origin
that dies during the upgrade.

## The mechanism, as released in 0.3.0

All attempts of a command carry one ID: the log position that a read barrier saw before the first, and a nonce. The catalog keeps the last ID
for each subject. It ignores a repeated ID and rejects one that is not later, so of two concurrent commands one may fail.
`declare-stopped` is also refused if a member of the group has started since, and `recover` if a recovery has happened since.
