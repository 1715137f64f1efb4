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

The original failures left no logs, so we cannot say which of these caused them. We found them by reading Ratis.

| Cause | Fix | Test |
|---|---|---|
| The timeout grew only after five terms without a leader. A pre-vote that times out starts no term, and a leader that is deposed before its first commit reset the count. | `ElectionMonitor` counts late pre-votes too, and only a commit resets it. | `CatalogRecoveryTest.electsLeaderWhenPreVotesAreSlowerThanElectionTimeout` |
| A member that restarted with a later term than the leader's refused it with an exception. The leader never saw that term, so the member never rejoined. The restart with a longer timeout comes right after a term begins. | Ratis answers such a leader, which then steps down. | `RatisInstanceTest.repliesToLeaderOfEarlierTermAfterRestart` |
| A request that ended after its Ratis server had closed failed to write the witness, and deleted it. The member then waited for all peers. | A closed instance leaves the witness alone. | `RatisInstanceTest.keepsWitnessWhenRequestEndsAfterClose` |

**Cost.** A member lengthens its election timeout in more cases, and keeps it until it restarts.
