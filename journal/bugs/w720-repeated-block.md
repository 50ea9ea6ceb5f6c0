# W720: a `block` or `unblock` whose reply is lost takes effect again, after a later command

- **Found by:** an independent test (a model).
- **Symptom:** the connection of `block` fails after its commit, and a second administrator's `unblock` is confirmed. The first command then
  reconnects, blocks the network again and exits with 0. A repeated `unblock` removes a later block in the same way. That breaks REP-5.
- **Cause:** `submit_block_change` in `crates/splitkey/src/commands/block.rs` submits the change under a new ID after status 409. The catalog keeps
  only the subject's last ID, so 409 does not say whether an earlier attempt has committed.
- **Fix:** a 409 counts as proof that nothing has changed only if it answers the request's only attempt. After several, every command says that an earlier attempt may have taken effect, and exits with 1.
- **Cost:** a `block` that both loses its connection and meets a concurrent one must be checked and run again.
- **Test:** `traffic/test_repeated_block_undoes_later_command.py`.
