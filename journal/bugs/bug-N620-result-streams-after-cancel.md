# N620: a result whose rows share a long value streamed on after its timeout or cancel

- **Found by:** an independent model tester, memory limits.
- **How it showed:** 10,000 rows joined to one value of 900 KB still arrived 25 s after a timeout of 2 s, while `pg_stat_activity` no longer listed the session.
- **Cause:** `Portal` noticed a failure only when it read the next batch. A batch is bounded by its heap size, in which a shared value counts once, so one batch could be gigabytes on the wire.
- **Fix:** After each flush, the portal calls `CancelableStream.checkCanceled` of the query, for `COPY TO` and through `FETCH` too. The check also makes the query the session's active one, so a cancel request reaches a cursor that resumes within a batch. Testing only the result's failure future would have missed both cases of `FETCH`.
- **Test:** `CancelRequestTest.stopsWithinABatchWhoseRowsShareALongValue`.
- **Cost:** One check for each flushed buffer.

**Retest** (independent model tester, memory). Timeouts and cancels stop `SELECT`, `COPY` and `FETCH` within 0.2 s, and four clients' connections stay usable.
