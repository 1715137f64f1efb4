# OP6: a malformed SCRAM verifier gave `XX000` at login

- **Found by:** an independent model tester.
- **How it showed:** `CREATE USER` stored a verifier with 0 iterations or invalid Base64, and each login failed with an internal error.
- **Cause:** `ScramVerifier.parse` checked only the shape of the text.
- **Fix:** It also checks the iteration count, the Base64 and the key lengths. Any other text is a password, as in PostgreSQL. A stored malformed verifier matches no password.
- **Test:** `ScramVerifierTest.rejectsAMalformedVerifier`.
- **Cost:** None.

**Retest** (independent model tester, sources, console and access). The case passed on a cluster.
