# J1: `COPY FROM` failed on a CopyData message over 2 MiB

**How it showed.** asyncpg from memory, pgjdbc's `writeToCopy` and ADBC send their whole buffer as one message, and got `54000`.

**Cause.** `FrameDecoder` held each message whole, and so applied `server.max_request_size` to it.

**Fix.** It passes CopyData on in parts of 64 KiB, under the connection's existing backpressure.

**Test.** `DataToolsTest`, with asyncpg, pgjdbc and ADBC.

**Cost.** None. One message of 1.2 GB loaded in 7.4 s on a query node with a heap of 661 MiB.
