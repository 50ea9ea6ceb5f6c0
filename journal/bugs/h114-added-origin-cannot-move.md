# H114: An origin that was added at run time could not move

- **Found by:** the successors tester (a model). Release 0.3.0 fails too.
- **Symptom:** origins that had started before it was listed ignored its new address at `reload`, and their `restart` was refused for lack of a quorum.
- **Cause:** H97's fix compared the new address with the one in the file at the start. For a name that was absent then, it compared the address with itself.
- **Fix:** such an address is compared with the membership's.
- **Rejected:** adopting every address that the file lacked at the start. A routine reload would then override the address of a later `origins add`.
- **Cost:** none.
- **Test:** `H114`, which fails without the fix.
