# F7: a prepared statement failed for good after ADD COLUMN

- **Found by:** independent model tester, clients.
- **How it showed:** pgjdbc and asyncpg got `0A000` at every execution of `SELECT *`.
- **Cause:** They prepare again only if the error names the routine `RevalidateCachedQuery`.
- **Fix:** The error has that field.
- **Test:** `SessionStatementTest.letsDriverPrepareAgainAfterAddColumn`.
- **Cost:** None.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of F7.
