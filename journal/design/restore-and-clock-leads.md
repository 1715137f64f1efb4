# Suspected losses that are none

| Suspicion | Why nothing is lost | Test |
|---|---|---|
| Only two backups are kept, so `--backup` soon cannot name an older state. | Only the newest backup is meant to be restored: an older one's files are collected and its records trimmed. A deleted backup is refused before the restore writes its claim, and the newest still restores. | `CatalogRestorerTest.restoresNewestBackupAfterRefusingADeletedOne` |
| A copy of a running cluster's store mixes several states. | Objects are immutable, and a backup is one object. Whichever part is copied first, the restore finds every file of its backup or fails. Copying again completes it. The copy must include the seals, as a copy of the whole bucket does. | `CatalogOwnershipTest.restoresCopyOfRunningStoreWholeOrNotAtAll` |
| With two hosts, `ClusterClock` takes the later clock. | Retention takes the earlier of the two clocks, and a later commit time only enlarges the arrival delay, which postpones expiry. `system.snapshots` and Iceberg show the fast time. Two clocks cannot tell which is wrong, and the earlier one would bring back N33. | `ArrivalDelaysTest.expiresNothingEarlyIfCommitTimesComeFromAFastPeer` |

Related bugs: [N120](../bugs/bug-N120-stale-seal-fails-restore.md), [N121](../bugs/bug-N121-decommission-ignores-backup-files.md) and [N141](../bugs/bug-N141-one-fast-host-of-two.md).
