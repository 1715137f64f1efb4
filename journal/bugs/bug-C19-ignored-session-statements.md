# C19: session statements were accepted and ignored

- **Found by:** independent model testers, clients.
- **How it showed:** Counts came from another snapshot after `loglake sql`'s implicit commits, a second `BEGIN`, `RESET ALL` or a savepoint. A late `SET TRANSACTION`, `extra_float_digits = 0` and `COMMIT AND CHAIN` differed from PostgreSQL 15.
- **Cause:** The parser and the parameters accepted syntax that nothing implemented. The same held for `CLOSE`, `DISCARD`, unknown start-up parameters, and `BEGIN` or `SET` over HTTP.
- **Fix:** Each takes effect or fails. [DDL waits for the commit](../design/transactions.md). The first query of a block or message selects the snapshot, even if it reads no table. `loglake sql` opens its own transaction only around a query.
- **Test:** `SessionStatementTest` and `TransactionTest`, against PostgreSQL 15; `SqlCommandTest`.
- **Cost:** Programs that sent such a statement now get an error, also for `SET LOCAL` outside a transaction, where PostgreSQL warns.

After an error, PostgreSQL's `ROLLBACK AND CHAIN` lost `READ ONLY` in our comparison. LogLake keeps it.

**Retest.** A new independent model tester (clients) found N31.
