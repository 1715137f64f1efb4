# N55: a clone at the same store address trimmed the original's Kafka

**Found by.** An independent model tester, operator tools.

**How it showed.** After a restore rehearsal on the same ports, the original had lost 17,120 unsaved records of its external
Kafka.

**Cause.** The fix of N4 took equal addresses for proof of the same store.

**Fix.** Nothing proves that, so a restored catalog never trims an external Kafka. The property `ingest/trim_ownership` is no
longer read.

**Test.** `TrimOwnershipTest`. Its cases that passed ownership to a restored catalog asserted the bug.

**Cost.** After any restore, the topics that LogLake created in an external Kafka need `retention.ms`. Writers log that every
hour.

**Retest** (independent model tester, Kafka and ingest). After the original restore rehearsal on the same ports, the original cluster had all 18,560
acknowledged records once.

**Retest** (independent model tester, operator tools). A clone restored from a copy of a running cluster's S3 bucket shared its external Kafka, and
was restarted, suspended, restored again and had its table dropped; it trimmed nothing, and the original had every acknowledged record once, in two
runs.
