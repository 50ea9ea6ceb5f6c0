# B42: A symlink through an unpublished alias gives 404 (open)

- **Found by:** the consumers tester (a model).
- **Symptom:** with `/srv/ftp -> debian`, a symlink in `/srv/debian` to `/srv/ftp/dists/bookworm` gave 404, without a warning. Release 0.3.0 served it.
- **Cause:** since [W9's fix](w9-frozen-symlink.md), the alias is kept in the target, and the site lacks it.
- **Why it stays open:** W9 has the same input: a symlink beside the root that leads to the root, and that the site does not have yet. There,
  resolving it serves an old image once the alias is published and moves. The publisher cannot know which will happen, and a 404 is the lesser harm.
- **Change:** the publish that writes such a symlink names it, and the `--symlink-to` that resolves the alias.
- **Cost:** none.
- **Test:** `B42`.
