# F11: an outage floods the log with lines that are not JSON

**Found by.** Independent model tester, query execution.

**How it showed.** Each failed open of a file printed a stack trace.

**Cause.** Caffeine reports failed loads through `java.util.logging`, which bypassed Logback.

**Fix.** `java.util.logging` is bridged to SLF4J, and Caffeine's duplicate reports are off.

**Test.** `LoggingTest.writesEventsOfThePlatformLoggerAsJson`.

**Cost.** One more library, `jul-to-slf4j`.

**Retest** (independent model tester, query memory). During 40 s without the blob node, later also without Kafka and a catalog member, 1,968
statements failed with 58030, and every log line but the start-up notice of the JVM was JSON.
