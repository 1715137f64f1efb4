# N213: unread error messages of megabytes ended a query node

**Found by.** An independent model tester, overload and memory.

**How it showed.** 184 HTTP clients that did not read the error of `repeat('x', 7000000)::int` caused `OutOfMemoryError`.

**Cause.** Messages quote whole values, and an error response has no reservation.

**Fix.** `LogLakeException` keeps 16,384 code points of its message.

**Test.** `LogLakeExceptionTest`.

**Cost.** A longer message loses its end.

**Retest** (independent model tester, query execution). The finder's script passes with 300 clients; long values, names and emoji are cut at
16,384 code points. By reading only, I found no operator message whose advice would be cut.
