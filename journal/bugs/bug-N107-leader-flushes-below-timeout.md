# N107: a catalog leader whose flushes took just under 4 s stayed in office

- **Found by:** an independent model tester, history check.
- **Symptom:** With 3.6 s flushes on the leader, DDL and imports failed with `58030`, and checkpoints rarely committed.
- **Cause:** N87 counts flushes of 4 s, but within those 4 s a command waits for the flush in progress and then for its own.
- **Fix:** After five flushes of 1.5 s within 30 s (`FlushLatencyMonitor`), the leader resigns by the rule of N108. A peer counts only if it had
  no flush of 0.8 s in 30 s. Lowering the threshold of N87 was rejected, because members that are all slow would resign in turn.
- **Test:** `FlushLatencyMonitorTest` and `ResignationTest` cover the rules; no CI test slows a disk. With separate processes and a 140 s fault,
  the leader resigned after 22 s, and three statements failed.
- **Cost:** One election. The leader stays if one of its two peers is down or not fast, or while the store is down.
  Those cases exceed the fault bounds ([N108](bug-N108-leader-cut-from-store.md)). With two slow or down members of three, every commit needs a slow disk, whichever member leads.

**Retest** (independent model tester, history check). With 3.6 s flushes for 100 s on the leader elected during an earlier network cut, it resigned
after 20 s; two DDL statements failed before that and none later, and the history check found no violation.
