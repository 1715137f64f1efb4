# N932: the manual did not say what becomes of the views of an omitted table

- **Found by:** an independent model tester, operator tools.
- **How it showed:** After `catalog restore --omit-table`, views that read the table failed with `42P01`, and the restore had not mentioned them.
- **Cause:** A restore keeps every view. No promise is broken: the error names the view and the table, and says to replace the view.
- **Fix:** One sentence in the manual; no code changed.
- **Test:** None added. On real processes, a view and a view of that view failed, also with a new table of the same name. `CREATE OR REPLACE VIEW` repaired both, and `DROP VIEW ... CASCADE` succeeded.
