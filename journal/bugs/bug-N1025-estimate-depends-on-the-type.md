# N1025: the manual promised equal estimates for equal values of different types

**Found by.** An independent model tester of the fix of [N933](bug-N933-distinct-estimate-depends-on-order.md), which added that sentence.

**How it showed.** `approx_count_distinct(ts)` gave 51,410, and the same over `ts + INTERVAL '0'` 49,397. Both are within the documented error.

**Cause.** The hash uses the stored number: milliseconds or microseconds, or the unscaled decimal.

**Fix.** The new sentence, which no release has, now says only that the order of the rows does not matter. The product is unchanged, so there is no test.
