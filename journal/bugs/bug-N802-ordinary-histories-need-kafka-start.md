# N802: ordinary histories of an earlier version need `kafka_start` (open)

**Found by.** An independent model tester of the fix of [N710](bug-N710-rename-and-drop-of-an-earlier-version.md), which caused it: a6341b34 accepts these histories with the right rows.

**How it showed.** `CREATE TABLE` failed with a needless `22023`; no rows were wrong. Each statement was its own transaction, on one topic. In cases 2 and 3, another table read the topic.

| Case | On 53112ab3 | After the upgrade | Refused name |
|---|---|---|---|
| 1 | Create `c`, drop `c` | Create `c` with `kafka_start = 'earliest'`, rename it to `d` | `c` |
| 2 | Create `c` and `n`, rename `c` to `o` and `n` to `c`, drop `o` and `c` | | `c`, `o` |
| 3 | Create `c`, rename it to `d` and back, drop `c` | | `c` |
| 4 | Create `c` and `n`, drop both, create `n`, rename it to `c` | | `n` |

The message said that the renamed table "was named in a DROP TABLE", which was untrue in cases 1 and 4.

**Cause.** In case 1, `TopicLifecycle.hasRenamedSuccessor` ignores tables with `kafka_start`. In cases 2 and 3, 53112ab3 kept the rename key when a rename took the name again. Case 4 is the recorded cost of N710.

**Failed fix** (8cd50537). For case 1, a `CREATE TABLE` that found no rename key stored the earlier version's drop again as a certain one. It was [reverted](bug-N965-drop-fix-reverted.md) with the fix of N695.
Only the message changed: it says that the `DROP TABLE` "may have concerned" the renamed table.

**Open.** Cases 2 to 4 leave a drop of an earlier version and a rename key under one name, as N710 does, and a guess would skip records or read dropped ones. No fix was tried for them. The changelog has an upgrade step.

**Test.** `TableHistoryTest.startsAfterADropOfAnEarlierVersionAndARenameOfATableWithKafkaStart` is case 1, and `startsAfterAnEarlierVersionRenamedATableBackAndDroppedIt` is case 3. Both are expected to fail.
