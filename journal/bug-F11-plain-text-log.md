# F11: an outage floods the log with lines that are not JSON

**Found by.** Independent model tester, query execution.

**How it showed.** Each failed open of a file printed a stack trace.

**Cause.** Caffeine reports failed loads through `java.util.logging`, which bypassed Logback.

**Fix.** `java.util.logging` is bridged to SLF4J, and Caffeine's duplicate reports are off.

**Test.** `LoggingTest.writesEventsOfThePlatformLoggerAsJson`.

**Cost.** One more library, `jul-to-slf4j`.
