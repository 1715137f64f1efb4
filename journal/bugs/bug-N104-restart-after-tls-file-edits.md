# N104: any edit of `tls.ca_file` made `cluster restart` stop every node

- **Found by:** independent model tester, operator tools, in a retest of [N58](bug-N58-renewed-certificate-and-jvm-flags.md).
- **How it showed:** After a certificate was appended to `tls.ca_file`, all nodes restarted together and queries failed. With a new certificate and the old key, all stopped and none became ready.
- **Cause:** The restart compared the bytes of the trusted certificates, and its check only parsed the files.
- **Fix:** Before any node stops, the new files must complete a handshake in memory for each node's host. Each launch also keeps a copy of its certificate file, and nodes restart in turn if the old and new files trust each other's certificates.
- **Test:** `ClusterStartTest.restartAppliesACertificateThatWasRenewedInPlace`.
- **Cost:** One more private file for each node of a local cluster with TLS.

**Retest** (independent model tester, query execution). Seven invalid certificate, key and authority files were refused before any node stopped, and
three valid edits, including a move to a new chain, failed no query, but an edit of the authority file interrupts all query nodes if the certificate
file also holds the key (N155).
