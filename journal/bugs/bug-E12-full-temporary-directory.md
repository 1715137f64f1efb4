# E12: an error ends a background thread silently

**Found by.** Independent model tester, runtime.

**How it showed.** A node that started, or read its first Snappy batch, while the temporary directory was full never worked again and never exited.

**Cause.** Zstandard and Snappy unpack a native library at first use, and a class that failed to initialize stays unusable. Threads and scheduled
tasks ended at the resulting `Error`.

**Fix.** A node waits for space and loads both libraries before it starts a service. An uncaught `Error` exits the process, and
`BackgroundThreads.reportFailures` passes the failures of scheduled tasks to that handler.

**Test.** `NodeProcessTest`.

**Cost.** Every role needs a writable temporary directory that allows execution.

**Retest** (independent model tester, query memory). A writer whose temporary directory was full read its first lz4, zstd, gzip and Snappy batches and
saved all rows.
