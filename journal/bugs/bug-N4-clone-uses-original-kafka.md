# N4: a clone wrote and trimmed the original's Kafka

- **Found by:** an independent model tester, operator tools.
- **Symptom:** Rows imported into a clone appeared in the original, and the original lost 1,000 of 2,000 records.
- **Cause:** A restore loads the broker addresses and the topic ownership. Claims protect only the bucket, and the clone had a copy.
- **Fix:** Nodes use only bundled brokers that have registered with their own catalog. `TrimOwnership` records the incarnation and store that may trim an external Kafka. It passes to a restored catalog only on the same bucket or on one of the same blob nodes.
- **Test:** `TrimOwnershipTest`.
- **Cost:** After a restore onto another bucket, or onto blob nodes that all have new addresses, topics in an external Kafka need `retention.ms`. A backup of an earlier version has no such record, so its clone trims.

**Retest.** A new independent model tester (operator tools) found N28.
