# N97: a new planner expired rows by an old reading of its peers' clocks

- **Found by:** an independent model tester, storage, in the attempt at N51.
- **Symptom:** One host of four was 30 days ahead and started first. When its second writer became the planner, it deleted 1,000 new rows.
- **Cause:** A standby writer kept its first reading, which came from its own host.
- **Fix:** The attempt is undone. A planner uses only the latest reading that it took as the planner.
- **Test:** `CompactionServiceTest.expiresNothingByPeerTimeFromBeforeItBecameThePlanner`.
- **Cost:** N51.

**Retest** (independent model tester, operator tools). The script that first showed the loss kept all 1,000 rows after the planner stopped; no other
input was tried.

**Retest** (independent model tester, operator tools). With one of two hosts 30 days fast, a planner restart while the other host was down expired
nothing, but all rows expired when the fast host had two host names, or after a restore while the other host was down (N141).
