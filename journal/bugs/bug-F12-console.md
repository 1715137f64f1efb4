# F12: the console loses cancellations and drafts

**Found by.** An independent model tester, clients and connectors.

**How it showed.** An early Cancel was lost, Sign out left the query running, a password change showed as a failure, and
"Preview rows" replaced the draft.

**Cause.** A cancellation could arrive before its statement. The table list's reload, with the old password, shared the
statement's error handler.

**Fix.** Cancel repeats until the server knows the request. Sign out cancels. A failed reload is a notice. A preview
leaves the editor alone.

**Test.** `ConsoleTest`: `cancelsAStatementThatArrivesAfterItsCancellation`, `cancelsAQueryOnReloadAndOnSignOut`,
`reportsAPasswordChangeAndHidesItFromTheNextUser`, `previewsATableWithOnlyItsOwnAssets`.

**Cost.** None.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of F12.
