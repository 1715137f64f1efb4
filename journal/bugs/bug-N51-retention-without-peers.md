# N51: retention waits while all nodes on other hosts are down (not changed)

- **Found by:** a model that read the code.
- **Symptom:** With one host left, no partition expires.
- **Cause:** Retention needs a second host's clock.
- **Failed attempt:** 068ed4a kept the last confirmed time and advanced it by the monotonic clock. That deleted new rows
  ([N97](bug-N97-stale-peer-time.md)), so it was undone. Waiting loses nothing, and the manual states it.

**Retest** (independent model tester, storage). A planner failover on a host with a fast clock deleted all new rows, because the standby writer kept
its first clock sample; this is a regression, reported as N97.
