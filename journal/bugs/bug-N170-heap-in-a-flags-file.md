# N170: a small maximum heap in a file of flags stopped a node from starting

**Found by.** An independent model tester, storage, in the fix of N115.

**How it showed.** With `LOGLAKE_JAVA_OPTS=@flags` and `-Xmx200m` in that file, the JVM refused the computed `-Xms`.

**Cause.** The launcher searched only the text of the variables.

**Fix.** It omits its initial heap beside any file of flags.

**Test.** `SqlCommandTest.launcherCombinesTheUsersFlagsWithTheComputedOnes`.

**Cost.** With such a file, the heap grows on demand unless the file sets `-Xms`.

**Retest** (independent model tester, operator tools). A writer started with -Xmx200m in an argument file after another flag, and in a VMOptionsFile;
the previous version refused both.
