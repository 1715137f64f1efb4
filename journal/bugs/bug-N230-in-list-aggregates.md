# N230: `IN` types a literal differently beside an aggregate or a window function

**Found by.** An independent model tester, scans and memory, in the fix of N226.

**How it showed.** `date '2024-11-03' IN ('2024-11-03 10:00', max(t))` is false, and true in PostgreSQL. With a constant's `max(...) OVER
(PARTITION BY n)` it is the reverse, which N209's fix introduced.

**Cause.** The search for a candidate's columns omits an aggregate's arguments and includes a window's partition. PostgreSQL does the
opposite.

**Fix.** Open; none was tried. The fixes of N209 and N226 stay, because they repair 158 of the tester's statements.

**Test.** `StatementComparisonTest.comparesAnAggregateInAnInListSeparately`, which is expected to fail.

**Cost.** None.

**Closed** by [resolving before simplifying](../design/resolve-before-simplify.md).
