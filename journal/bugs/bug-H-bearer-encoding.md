# H: non-ASCII passwords failed as Bearer tokens

- **Found by:** independent model tester, clients.
- **How it showed:** HTTP 401 for a password that worked with Basic.
- **Cause:** The header's bytes were read as ISO 8859-1.
- **Fix:** They are read as UTF-8.
- **Test:** `AuthenticationTest.acceptsUnicodePassword`, which also logs in with psql.
- **Cost:** A client that sends such a token in ISO 8859-1 must send UTF-8 or use Basic.
