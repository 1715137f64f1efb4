# H: some Unicode passwords could not log in over SQL

- **Found by:** independent model tester, clients.
- **How it showed:** A password with non-ASCII characters was refused.
- **Cause:** Clients apply SASLprep before SCRAM, and the stored verifier did not.
- **Fix:** `ScramVerifier` applies SASLprep.
- **Test:** `ScramVerifierTest`.
- **Cost:** An affected password must be set again.
