# N22: ingest stays stopped after Kafka accepts the password again

**Found by.** An independent model tester, clients and connectors.

**How it showed.** After 30 s of refusals, nothing was saved for another 266 s.

**Cause.** The shared admin client repeats a fatal error until its metadata expires.

**Fix.** It is replaced after an authentication failure, at most every 5 s.

**Test.** `SourceTopicsTest.signsInAgainOnceKafkaAcceptsThePassword`.

**Cost.** A wrong password is tried every 5 s.

**Retest** (independent model tester, Kafka and ingest). With re-authentication every 8 s, the password was refused for 35 s and later all permissions
were revoked for 28 s; ingest resumed within 5 s each time.
