# D1: a dropped user kept access

- **Found by:** independent model testers.
- **How it showed:** On a paused or cut-off node, a dropped administrator logged in, ran DDL and read by S3 key. An old connection took the role of a new user with its name. Without a fault, a new user was refused and a replaced password worked.
- **Cause:** Users were read by name from the local replica.
- **Fix:** Accounts have a random id. Each login, statement, HTTP request and S3 read makes a quorum read first; a query uses the same read for its snapshot. A login reads again after the client's proof. DDL reads its user inside the definition batch, so a concurrent user change conflicts with it. An S3 key derives from the credential that authenticated its request. A parsed statement loses its authorization and snapshot whenever the server waits for the client.
- **Test:** `AuthorizationTest`, `AuthenticationTest`, `PostgresServerTest`.
- **Cost:** Median of 1,000 interleaved requests as `admin`, which needs no check, and as a stored user: SQL lookup 1.40 and 1.45 ms, HTTP lookup 2.24 and 2.49 ms, `SET` 0.32 and 0.48 ms (loopback, one catalog member, overloaded machine). A login makes two quorum reads and an S3 read one. Without a catalog majority, stored users are refused. The user's JSON has a new field.

`RESUME INGEST` moves source positions with a separate command. That command now reads the user again and carries an optional `observedSequence`, so a later user change conflicts with it. Unrelated DDL in those milliseconds gives `58030`. Test: `AuthorizationTest.authorizesResumeIngestInItsCommit`.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of D1.

**Retest** (independent model tester, storage). RESUME INGEST after three topic replacements, beside a loop of other DDL, succeeded at once each time
with exact row counts; dropping its user meanwhile was not tried.

**Retest** (independent model tester, overload). On 67 nodes with relays, ten new users could log in on another node at once and no replaced password
was accepted.
