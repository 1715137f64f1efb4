# C4: `catalog.trust_local_state` applied to every later start

- **Found by:** an independent model tester, runtime.
- **Symptom:** Two starts after the setting was given, one rolled-back disk of three lost a table with 1,000 rows.
- **Cause:** A member obeyed the setting at each start, even when its witness showed the rollback.
- **Fix:** It is ignored for an empty directory, for one behind its witness, and if the member's previous start had the same value. A record on the member's own disk
  would be rolled back with it, so each start is also recorded by the other members (`TrustOverride`). The setting applies only once a majority has recorded it as new.
- **Test:** `TrustOverrideTest`.
- **Cost:** One more RPC method, so the setting needs a majority that runs this version. A second use in a row needs a new label.
- **Limit:** A value left in a file applies again if the machine reboots from a copy older than its first use, and every member that was reachable since is down.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C4.
