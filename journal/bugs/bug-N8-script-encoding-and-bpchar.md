# N8: a Windows-1252 script and a padded parameter gave wrong counts

- **Found by:** independent model tester, clients and connectors.
- **How it showed:** `WHERE s = 'é'` on standard input counted no rows, with exit code 0. A UTF-8 byte order mark was a syntax error. A `bpchar` parameter kept its trailing spaces.
- **Cause:** The decoder substituted U+FFFD, and `bpchar` was read as text.
- **Fix:** Strict UTF-8 that skips a byte order mark. A padded `bpchar` fails with `0A000`.
- **Test:** `SqlCommandTest`, `ParameterTypeTest`.
- **Cost:** Such parameters must be sent as `varchar`. Trimming would match PostgreSQL for `=`, but not for `LIKE` or output.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of N8.
