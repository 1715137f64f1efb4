# N10: repair stops on disks that are 85% full

**Found by.** Independent model tester, operator tools, on 451359f.

**How it showed.** A replaced disk was not refilled, and the alert metrics stayed 0.

**Cause.** That commit's fix of B8 applied the reserve to every copy.

**Fix.** That fix was not taken. The reserve limits only the extra copies made during an outage; see B8.

**Test.** The tester's script passes.

**Cost.** None.

**Retest** (independent model tester, operator tools). A replaced disk refilled to 87% and verify passed, but on a 97% full store the replacement
stayed unready until nodes were added (N76).
