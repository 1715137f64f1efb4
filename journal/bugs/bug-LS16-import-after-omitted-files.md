# LS16: an import loaded nothing after a restore had omitted its files

- **Found by:** an independent model tester, operator tools.
- **How it showed:** After `restore --omit-missing-files`, repeating the import printed "already loaded" and exited with 0, and the table had no rows.
- **Cause:** The import's state outlived its files.
- **Fix:** If no row of the table is left, the restore deletes its import states, so the files load again. Otherwise merges have mixed the imports' rows, and no state shows which are missing: the restore marks the states, and `import` refuses their files and names the cause.
- **Test:** `RestoreWindowTest.invalidatesTheImportsOfATableWithOmittedFiles`, `OmittedImportTest`.
- **Cost:** Such a table also refuses files whose rows all survived, and longer copies of them.

**Retest** (independent model tester, restore and upgrade). Right with JSON, Parquet, `--import-id`, a shorter copy and `TRUNCATE`.
