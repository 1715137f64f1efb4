# G4: timeouts that were lengthened after failures

**Found by** a model that read the history. An independent model tester, operator tools, judged each change by reading it.

| Commit | Verdict | Outcome |
|---|---|---|
| eabbce2, longer timeouts in the catalog tests | Not acceptable: nothing showed that the tests were wrong. | `CatalogRecoveryTest` and `ReplicatedCatalogTest` have a 300 ms election timeout and a 3 s node timeout again. The 5 s wait for an expected refusal is stricter, and the 12 s upload timeout changes no assertion, so both stay. |
| 0478eff, a 10 s wait in the rolling restart | Acceptable: it is in the product, and pgjdbc avoids a failed host for that long. | Its drain was incomplete (E7). |
| 62c39c8, A1 documented | Not a fix. | Replaced by suspension. |
| 98ce335, advice to raise timeouts | Not a fix, and changes no test. | Kept as tuning. |

The same tester accepted the test changes of G1: `awaitRecovery` in the damaged-follower test (the old test was wrong), the wait for 50 notifications
(listeners now have their own thread), and the adaptations to store ownership. None relaxes a limit.

## Elections that did not end

On one busy core, 21 to 29 of 38 cluster tests elected no leader in 30 s (five runs), which is the symptom of B9. The tests were meant to run eight at a time, but
JUnit's fork-join pool adds a thread whenever one waits for a future: 103 members and 2,400 threads ran at once in one cold JVM. With the pool limited to eight,
all 38 passed on such a core. No test's timeout or steps changed.

Reading Ratis showed four defects of the product as well. Fixing them did not make the unlimited pool pass on one core.

| Cause | Fix | Test |
|---|---|---|
| The timeout grew only after five terms without a leader. A pre-vote that times out starts no term, and a leader that is deposed before its first commit reset the count. | `ElectionMonitor` counts late pre-votes too, and only a commit resets it. | `CatalogRecoveryTest.electsLeaderWhenPreVotesAreSlowerThanElectionTimeout` |
| Until a member first saw a leader, it waited only half the timeout for votes, also after it had lengthened that. With 700 ms votes and four times 300 ms, one round in six would still time out. | Only a sole member halves it. | `CatalogRecoveryTest.electsLeaderWhenVotesAreSlowerThanElectionTimeout` covers it, but usually passes without it |
| A member that restarted with a later term than the leader's refused it with an exception. The leader never saw that term, so the member never rejoined. The restart with a longer timeout comes right after a term begins. | Ratis answers such a leader, which then steps down. | `RatisInstanceTest.repliesToLeaderOfEarlierTermAfterRestart` |
| A request that ended after its Ratis server had closed failed to write the witness, and deleted it. The member then waited for all peers. | A closed instance leaves the witness alone. | `RatisInstanceTest.keepsWitnessWhenRequestEndsAfterClose` |

**Cost.** A member lengthens its election timeout in more cases, and keeps it until it restarts. The first election of three or five members starts about 0.75 s later.
