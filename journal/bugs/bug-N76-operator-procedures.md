# N76: operator procedures that did not work as written

- **Found by:** independent model tester, operator tools.
- **How it showed:** With a misspelled key in the file, `cluster stop` stopped only some nodes. A short `cluster.secret` was saved, and `cluster restart` then left every node down. `LOGLAKE_JAVA_OPTS=-XX:+UseZGC` failed. An early restore advised decommissioning an empty list of nodes. The manual was wrong on moving a node, on the directory to empty for a restore, and on sharing a bucket.
- **Cause:** `stop` validated the saved file after its first signals, only a node checked the secret, and the launcher always selected a collector.
- **Fix:** `stop` reads the settings of the running nodes. The secret, the admin password and the TLS files are checked before they are saved and before a restart. The launcher omits its collector (see N58), and its `-Xms` beside a user's `-Xmx`. The message and the manual are corrected. The manual now says that a restore needs a store that accepts writes: its claim is what suspends the previous owner, so it cannot be skipped. The leftover override is in `bug-C4-trust-local-state.md`.
- **Test:** `ClusterStartTest.invalidSettingsLeaveNoClusterPartlyStopped`, `SqlCommandTest.launcherCombinesTheUsersFlagsWithTheComputedOnes`.
- **Cost:** None.

**Retest** (independent model tester, operator tools). Address and id changes as written lost no record under load, invalid secrets and key paths were
refused, and cluster stop survived a misspelled key, but a small heap set by -XX:MaxHeapSize or _JAVA_OPTIONS fails the start (N115).
