# N87: a catalog leader with a very slow disk committed nothing

- **Found by:** an independent model tester, history check.
- **Symptom:** While the leader's disk completed writes only every 8 s, no checkpoint committed for 328 s, although both followers were healthy.
- **Cause:** A command must reach the log in 4 s, but a leader was replaced only after 10 s without progress.
- **Fix:** After three flushes of 4 s or more within 30 s, a leader sends nothing to the other members for 10 s, so they elect another.
- **Test:** `StallDetectorTest.resignsOnlyLeaderWithRepeatedSlowWrites` covers the rule, not the election.
- **Cost:** If all disks are that slow, or another member is down, the election gains nothing and adds to the outage.

**Retest** (independent model tester, storage). With writes every 8 s the leader was replaced and ingest recovered; with writes every 3.7 s records
lagged by up to about two minutes, which is within the promise.

**Retest** (independent model tester, history check). A leader with 8 s flushes was replaced (freshness 42 s), but one with 3.6 s flushes stayed and
failed DDL and imports (N107); with another member down, resignations delayed queries by up to 13 s.
