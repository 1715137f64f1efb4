# N229: a moved Kafka node exited at a restore

**Found by.** An independent model tester, retest of the Kafka fixes, in the fix of N210.

**How it showed.** The only node with Kafka data exited 7 s after the restore, with default settings.

**Cause.** That of N223. N210's fix registered the new address again during the shutdown.

**Fix.** That of N223. The finder's script passed three times.

**Test.** That of N223.

**Cost.** None.
