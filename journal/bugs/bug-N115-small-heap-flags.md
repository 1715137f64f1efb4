# N115: two spellings of a small maximum heap stopped a node from starting

**Found by.** An independent model tester, operator tools, in the fix of N76.

**How it showed.** With `LOGLAKE_JAVA_OPTS=-XX:MaxHeapSize=200m` or `_JAVA_OPTIONS=-Xmx200m`, the JVM refused the computed `-Xms`.

**Cause.** The launcher omitted its initial heap only for `-Xmx` in `LOGLAKE_JAVA_OPTS`.

**Fix.** It looks for both flags in both variables that override the computed flags.

**Test.** `SqlCommandTest.launcherCombinesTheUsersFlagsWithTheComputedOnes`.

**Cost.** None.

**Retest** (independent model tester, storage). A local cluster and a server started with -XX:MaxHeapSize in LOGLAKE_JAVA_OPTS and _JAVA_OPTIONS
respectively, but a small -Xmx in an options file still stopped the JVM (N170).
