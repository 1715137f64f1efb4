# C4: `catalog.trust_local_state` applied to every later start

- **Found by:** an independent model tester, runtime.
- **Symptom:** Two starts after the setting was given, one rolled-back disk of three lost a table with 1,000 rows.
- **Cause:** A member obeyed the setting at each start, even when its witness showed the rollback.
- **Fix:** It is ignored for an empty directory and for one behind its witness. Otherwise it applies only if the previous start since the machine's boot had another value or none.
  That record is beside the witness, so no rollback of the disk restores an old one (`TrustOverride`).
- **Failed attempt:** The other members recorded each start. A leftover value then applied again after a reboot from an old copy, if every member that had seen it was down (found in N76).
  To the running members that start is identical to a first use, so no value can apply at the first start after a reboot.
- **Test:** `TrustOverrideTest`.
- **Cost:** After a reboot the member must start once before the value is set, and its witness directory must outlast the restart. A second use in a row needs a new label.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C4.

**Retest** (independent model tester, operator tools). The rewritten procedure recovered the catalog after one and after two reboots with the third
member down, and a leftover value was ignored after a reboot from an old copy.
