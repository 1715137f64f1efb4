# M5: a plain `CREATE TABLE` ingested any topic of its name

**How it showed.** pandas' `to_sql('campaigns')` of 2 rows gave 5 beside a topic with 3, and otherwise left 16 partitions behind.

**Cause.** `source` defaulted to `kafka` for every table, also for those of tools that know nothing of topics.

**Fix.** The parser gives a statement without `WITH` the option `source = 'none'`. The meaning of stored options is unchanged, so existing tables keep their topics.

**Test.** `SourceTopicTest.givesATableWithoutOptionsNoTopic`.

**Cost.** A script that produces to such a table needs `WITH (source = 'kafka')`.
