# Extending the replicated state during a rolling upgrade

## Problem

Log entries and snapshots are postcard, which has no optional fields. An origin of 0.1.0 that meets an unknown entry
stops applying the log. Several features needed new state at once.

## Options

| Option | Result |
|---|---|
| Old origins skip what they do not know | Not possible for a released binary, and replicas would diverge |
| An operator's `upgrade` command | Keeps a downgrade possible for longer, but modification times and prefixes would be off by default, and a new cluster would need the step too |
| A format version in the state, raised by the leader once every member answers that it supports it | Chosen |

The version is the highest that any applied command needs, and a snapshot has the state's version. So nothing chooses a format
per peer: while an old origin is a member, the state *is* format 1. A silent member blocks the raise, because it may
be old; a majority would leave it unable to serve when it returns. The leader raises the format as soon as it can, rather
than at the first new command, so that a later failure blocks nothing. An old origin is not admitted afterwards.

Commands of format 1 keep their exact effect in this build, since old and new origins apply the same log.
