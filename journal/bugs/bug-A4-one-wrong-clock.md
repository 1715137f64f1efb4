# A4: one node's clock expires rows

**Found by.** A model reviewer, by reading the code.

**How it showed.** A planner that starts with a clock in the future would drop every partition.

**Cause.** `RetentionClock` limits only jumps of a running process.

**Fix.** Retention uses the lower of that clock and the median of up to five peers (`PeerClocks`).

**Test.** `PeerClocksTest`.

**Cost.** Five small calls a second. Retention waits while no sampled peer answers, as nodes of the earlier version do not. A
cluster on one host has one clock.

**Retest.** A new independent model tester (storage) found N33.
