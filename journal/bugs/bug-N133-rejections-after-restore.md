# N133: after a restore, rejected records count as loaded

**Found by.** An independent model tester, clients and connectors.

**How it showed.** An import rejected 20 of 100 records, and the catalog was restored. Repeating it with `--null NA` reported 100 loaded
records, and the table kept 80 rows.

**Cause.** Kafka's marker had only the position. The rejections were computed again, with the new flags.

**Fix.** The marker also holds the count of the rejections, and their indexes if those fit in 4,000 characters.

**Test.** `FileImporterTest.sendsRejectedRecordsThatAreNowValidAfterARestore`.

**Cost.** An earlier version of `loglake import` cannot resume an import that this one began. After a restore, more than about 1,000
scattered rejections are reported, but not sent again.

**Retest** (independent model tester, clients and connectors). The original script passed, and 868 scattered rejections and a partly resent file each
loaded exactly once after a restore with three Kafka nodes; an import by f1b6ba5 still gets wrong counts (N175).
