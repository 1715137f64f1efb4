# OP3: `try_cast` failed for text that resembles a date

- **Found by:** independent model tester, analyst.
- **How it showed:** `try_cast('99/99/9999' AS date)` failed with `0A000`.
- **Cause:** A cast reports forms that only PostgreSQL reads as unsupported, and `try_cast` caught only errors of class 22.
- **Fix:** It is NULL for `0A000` too. Unsupported pairs of types are still refused before any row is read.
- **Test:** `TryCastTest`.
- **Cost:** A valid date in such a form, like `Jan 5 2026`, is NULL, as is every value on which `CAST` fails.

**Retest** (independent model tester, sources, console and access). Seven odd values raised no error.
