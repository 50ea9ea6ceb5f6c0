# T9: the history checker lacked W12's guard

- **Found by:** the exits tester (a model).
- **Symptom:** a fault run across an upgrade from 0.2.0 reported 412s for unchanged files as violations.
- **Cause:** since W12, settings from that release put every URL under the resume guard.
- **Fix:** in such a run, the checker allows that guard from upgraded origins, and requires it after the upgrade. Since B15, a listing may lack its date until then (B66).
- **Test:** `splitkey-faults run --seed 9 --faults 2 --kinds restart-nodes-in-place --previous-binary` with release 0.2.0.
