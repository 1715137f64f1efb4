# N685: a table of 1,500 text columns ended a writer

- **Found by:** a model developer, following a lead of the independent model tester who found [N621](bug-N621-overlapping-paths-exhaust-writer.md).
- **How it showed:** 6,000 records with a distinct short value in each of 1,500 text columns ended a writer of 4 GiB with `OutOfMemoryError`.
- **Cause:** Each text column of a `RecordConverter` keeps its dictionary and its arrays for the next batch: about 1 MB for a full dictionary, and twice its longest batch of values. Nothing bounded the sum over the columns.
- **Fix:** After a batch, a converter that retains over 32 MiB frees the arrays and dictionaries of all columns.
- **Test:** `ConverterMemoryTest.releasesTheDictionariesOfManyColumns` and `releasesTheBuffersOfLongValuesInManyColumns`. On real nodes, the case above and 1,500 records with 900 KB in a different column each were saved and compacted.
- **Cost:** Tables with dozens of large dictionaries build them again more often. The effect on throughput was not measured.

**Retest** (independent model tester, memory). 1,500 columns end no writer. Every value of 16,000 records with maps, paths and rejected ones equaled a model.
