# E16: HTTP clients that stop reading block others

**Found by.** An independent model tester, clients and connectors.

**How it showed.** Two stalled responses made other large queries fail with 429 without end. Stalled downloads kept
their S3 slots in the same way.

**Cause.** A write had no timeout. The JDK's `maxRspTime` is no substitute: it also ends long queries and slow readers.

**Fix.** A response that makes no progress for 5 minutes is disconnected, which frees its buffer or slot.

**Test.** `HttpListenerTest`: `disconnectsAClientThatStopsReading`, `timesOutNeitherASlowHandlerNorASlowReader`.

**Cost.** One timer thread. Others can still get 429 or 503 during those 5 minutes.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of E16.
