# N68: reading rejected records ends a query node

**Found by.** Independent model tester, memory.

**How it showed.** Eight clients ran `SELECT * FROM system.rejected_records LIMIT 10` over 600 MB of records: `OutOfMemoryError`.

**Cause.** The stream fetched four whole files ahead, without a reservation.

**Fix.** It fetches one page of each file ahead, or a whole file of up to 1 MiB, and reserves those first.

**Test.** `StatementMemoryTest.fetchesRejectedRecordsByPage`.

**Cost.** One request for each page of a large file. This system table can get `53000` while query memory is full.

**Retest** (independent model tester, query memory). 40,000 rejected records of up to 800 KB read back byte for byte, but 20 concurrent readers of
five tiny records got 53000, which the earlier version did not (N99).
