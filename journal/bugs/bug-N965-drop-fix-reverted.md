# N965, N966, N967: the fix of N695 and N802 started other tables wrongly

**Found by.** An independent model tester of 8cd50537, in 264 histories that began on 53112ab3.

| Id | How it showed | Cause |
|---|---|---|
| N965 | 53112ab3 swapped `c` and dropped `c_old` in one transaction. After a rename of the new `c`, a new `c_old` read the dropped rows, and a new `c` skipped records. | `prepareRename` lets the swapped-in table inherit the ambiguous drop, and `hasRenamedSuccessor` then takes it for a table created after that drop. |
| N966 | After the topic was replaced, a new table read dropped rows. | `addIncompleteDrop` took the younger table's topic id for the current one, and overwrote a later drop. |
| N967 | A rename and its reversal made the intermediate name need `kafka_start`. 12 of 140 ordinary histories gained a refusal, and 3 lost one. | Topic actions run after the batch has renamed the table. |

**Fix.** 8cd50537 is reverted, which removes N966 and N967. It was the third change of these rules that moved their errors to other histories.
N965 also shows without it, and is a form of [N695](bug-N695-last-name-reads-dropped-rows.md), which stays open. N966 and N967 have no test.

**Fix left to try.** Resolve each drop of an earlier version once, at the upgrade, into a stored record by table id, instead of inferring it from names at each statement. That is a new stored format.

**Retest** (independent model tester, clocks). The scripts of N966 and N967 pass, and the logic equals that of 6c826c46.
