# History check with long faults

An independent model tester recorded four histories on 46ea43b, with plain and transactional producers, imports and DDL. Its checker found no
violation, and found all 40 planted ones.

| Faults | Records | Answers | Worst freshness, s |
|---|---|---|---|
| The catalog leader's disk hangs for 330 s | 116,090 | 793 | 24 |
| The Kafka controller is cut outbound for 330 s | 115,360 | 789 | 25 |
| The leader is cut from writers and the blob node for 330 s; then a slow disk for 100 s | 144,480 | 981 | 54 |
| Kills, pauses, power losses, a wipe, a rollback and a rolling restart | 130,220 | 1,844 | 21 |

The first three used default settings and one blob node; the last used short intervals and the manual's layout.
