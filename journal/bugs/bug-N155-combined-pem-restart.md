# N155: a certificate file with its key made `cluster restart` stop every node

**Found by.** An independent model tester, query execution, in the fix of N104.

**How it showed.** After an edit of `tls.ca_file`, all nodes restarted together, and 77 of 113 queries failed.

**Cause.** The restart read certificates with the JDK, which rejects a key in the file. Nodes read them with Netty, which skips it.

**Fix.** Both use Netty's reader.

**Test.** `ClusterStartTest.trustsACertificateFileThatAlsoHoldsItsKey`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). Three rolling restarts, with the key before the certificate, the key inside a chain
with an intermediate, and a key and text in the CA file, failed none of 914 queries.
