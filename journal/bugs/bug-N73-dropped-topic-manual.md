# N73: the manual misdescribed a dropped table's topic

**Found by.** An independent model tester, Kafka.

**How it showed.** A table of another name read a dropped table's records, which ingest.md said was refused.

**Cause.** The refusal covers only drops that an earlier version did not record. Tables of different names share a topic by
design.

**Fix.** The manual says so. Unchanged: the rejection of a record over 16 MiB gives its size as 16 MiB.

**Test.** None; only the manual changed.

**Cost.** None.
