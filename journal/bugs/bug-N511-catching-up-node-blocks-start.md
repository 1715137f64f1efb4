# N511: after a power failure, Kafka waits for an excluded node if a present one was catching up

**Found by** an independent model tester, as a regression of N440.

**How it showed.** One of four nodes was dead and excluded by all. Another was copying replicas to a new disk when the power failed, and passed its verification first. The other two waited for the dead node.

**Cause.** A node reported its exclusions only during its verification, and reported a verified disk only after its catch-up. In between it was neither, and it needed the others to catch up.

**Fix.** `AbsentNodes.PeerDisk` reports the start and the catch-up separately. A started peer needs no exclusion: it lacks only what other replicas had taken over before it rejoined.
While it catches up, it still does not count as a verified controller or in-sync replica.

**Test.** `AbsentNodesTest.skipsAnExcludedBrokerBesideAStartedPeerThatIsCatchingUp`.

**Cost.** None.
