# OP7: the console hides tables and errors

**Found by.** An independent model tester.

**How it showed.** At 800 px there was no table list. An error in a long statement was off screen. Another user's new table was
not listed.

**Cause.** The narrow layout hid the list. Setting the cursor does not scroll a focused editor. Only the tab's own writes
reloaded the list.

**Fix.** The list goes below the result. The editor gains the focus after its cursor has moved. The list is reloaded after every
statement and when the window gains the focus.

**Test.** `ConsoleTest`: `listsTablesInANarrowWindow`, `scrollsToAnErrorInALongStatement`, `listsAnotherSessionsNewTable`.

**Cost.** One `GET /v1/tables` for each statement.

**Retest** (independent model tester, sources, console and access). The list, a new table and the error were visible at 800 px.
