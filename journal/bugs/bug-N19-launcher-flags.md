# N19: the launcher read JVM warnings as flags

- **Found by:** independent model tester, operator tools.
- **How it showed:** With `JAVA_TOOL_OPTIONS=-XX:+UseLargePages`, `loglake server` failed to find its main class.
- **Cause:** The JVM that prints the server's flags also logs to standard output.
- **Fix:** That JVM runs without logging, and writes its other output to standard error.
- **Test:** `SqlCommandTest.launcherReadsNoJvmOutputAsFlags`.
- **Cost:** None.

**Retest** (independent model tester, operator tools). The server started with large-page warnings, printed flags and a flight recording, but
-verbose:gc in JAVA_TOOL_OPTIONS still makes it miss its main class (N58).
