# E2: idle HTTP clients exhaust the heap

**Found by.** An independent model tester, clients and connectors.

**How it showed.** A 4 GiB node ended at the 21st client that read 24 MB and kept its connection.

**Cause.** The JDK's server keeps a buffer of twice the largest write for each connection.

**Fix.** `HttpListener` gives every handler a stream that writes 8 KiB at a time.

**Test.** `HttpListenerTest.idleConnectionsKeepNoCopyOfTheirResponses`.

**Cost.** 128 system calls for each MiB of a response.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of E2.
