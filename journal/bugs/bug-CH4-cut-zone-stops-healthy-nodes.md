# CH4: a zone that could open no connections made the healthy zones stop Kafka

**Found by** an independent model tester.

**How it showed.** With four nodes in zones a, a, b and c, the nodes of b and c stopped 25 s after the cut of zone a, and no record was accepted.

**Cause.** A node stopped when most of its peers reported it as unreachable. The two cut nodes were two of its three peers.

**Fix.** A report counts only if its sender can connect to a controller majority, without which it is no working broker. The count had the opposite fault too: three of five nodes in a zone that accepts no connections never stopped,
because only two of four peers reported them. A controller majority now suffices. Trusting reporters that reach most nodes was rejected, because a zone of three among five does.

**Test.** `PartialCutTest`: `stopsNoHealthyNodeIfALargeZoneCannotOpenConnections`, `stopsALargeZoneThatAcceptsNoConnections`.

**Cost.** None.

**Retest** (independent model tester, Kafka). Only the reproduction was run again, and passed.
