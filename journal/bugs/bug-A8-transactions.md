# A8: DDL ignored transactions

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `BEGIN READ ONLY; DROP TABLE t` and `DROP TABLE t; selec 1` dropped the table. Start-up `options` had no effect.
- **Cause:** Each statement ran as it was parsed, and transaction modes were only acknowledged.
- **Fix:** A message is parsed first and forms one transaction, whose [DDL waits for the commit](../design/transactions.md). Read-only mode, savepoints and `options` apply.
- **Test:** `TransactionTest`, against PostgreSQL.
- **Cost:** Drivers that open transactions must commit DDL. A transaction cannot read a table that its own DDL changed (`0A000`).

**Retest.** A new independent model tester (clients) found N31.
