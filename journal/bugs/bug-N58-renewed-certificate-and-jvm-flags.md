# N58: a certificate renewed in place broke `cluster restart`, and JVM flags broke the launcher

- **Found by:** independent model tester, operator tools.
- **How it showed:** After the self-signed certificate was renewed under the same name, `cluster restart` timed out on the first node. `loglake server` failed with `JAVA_TOOL_OPTIONS=-verbose:gc`, and started without its computed flags with `-XX:+UseG1GC`.
- **Cause:** The restart compared the path of `tls.ca_file`. The launcher took every output line of its helper JVM as a flag and ignored its exit status.
- **Fix:** Each launch keeps a copy of the trusted certificates. The restart compares content, and tools trust the copy until then. The launcher reads only a line with a prefix, checks the status, and selects no collector if the environment does.
- **Test:** `ClusterStartTest.restartAppliesACertificateThatWasRenewedInPlace`, `SqlCommandTest.launcherCombinesTheUsersFlagsWithTheComputedOnes`.
- **Cost:** Until [N104](bug-N104-restart-after-tls-file-edits.md), even an added certificate restarted all nodes of a local cluster together. Nodes that an earlier version launched have no copy.

**Retest** (independent model tester, operator tools). A certificate renewed in place worked with tools and cluster restart, and nodes started with
eight sets of JVM flags, but an added authority now interrupts queries and a mismatched key leaves every node unready (N104).
