# N342: a catalog member built on log entries that it had never flushed

- **Found by:** an independent model tester, operator tools.
- **How it showed:** Members were killed between a log write and its fsync, restarted, and then lost power. None started again: "Segment file is corrupted".
- **Cause:** Ratis loaded the entry from the page cache, closed that segment and continued in a new one. The start flushed directories and snapshots, but no segment.
- **Fix:** A member flushes its log segments before Ratis starts.
- **Test:** `LogFlushTest`.
- **Cost:** One fsync for each segment at a start.
