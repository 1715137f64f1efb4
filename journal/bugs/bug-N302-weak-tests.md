# N302: tests that could pass or fail for the wrong reason

**Found by.** Independent model reviewers of the tests.

| Test | Fault | Fix |
|---|---|---|
| `@ExpectedFailure` | Any exception passed as the known bug, also one of a broken set-up | Each mark states text that the failure's message must have (`ExpectedFailureTest`) |
| `CohortTest` | Either of two scan paths passed | Membership tests must take the cohort path again. A left join may run in key order, but the seeds must cover both paths. |
| `DistributedQueryTest`, small cache | Only `scan.streaming=never` ran | The default runs too. It need not evict, because a streamed scan evicts nothing. |
| `convergesToTargetSizeWithTwoRewrites` | It ignored files that can no longer merge | The bound is back as the test of [N301](bug-N301-small-daily-files.md) |
| `PortRange` | A node once failed to bind a reserved port | No range includes a default port of LogLake, Kafka or PostgreSQL (`PortRangeTest`) |
| `FaultRunnerTest`, full disk | On a busy machine, the runner once failed to shrink a disk. `mount` gives that error for a size below the content, which a stopped process's last writes can raise. | It measures again if the content has grown. The fault is the same. |

The owner of that port was never identified. Two ranges cannot overlap, and the kernel picks no port below 32,768, so it was a
program with fixed ports that started between the reservation and the bind. The reproduction scripts, which ran on that machine
with ports from 10,000, are likelier than a default port. Holding the ports would not help: every program involved sets
`SO_REUSEADDR`. Tests that run beside such programs need their own network namespace.

**Cost.** None.

**Retest** (independent model tester, sources, console and access). By reading, no test is weaker than at 53112ab3. The compaction test does not have the bound of e72d234, one small file in all, but one for each day, and only as an expected failure.
