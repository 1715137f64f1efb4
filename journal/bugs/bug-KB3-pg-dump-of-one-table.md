# KB3: pg_dump --table failed

- **Found by:** a model tester, with pg_dump 15.
- **How it showed:** `function any does not exist`.
- **Cause:** `ANY` was a keyword only directly after a comparison, and pg_dump writes `OPERATOR(pg_catalog.=) ANY (...)`.
- **Fix:** It is also one after a comparison in `OPERATOR()`.
- **Test:** `DefinitionComparisonTest.restoresTheSchemaThatPgDumpWrites`.
