# D3: the next user of a browser sees the last one's statement

**Found by.** An independent model tester, clients and connectors.

**How it showed.** After Sign out and Back, the editor held `ALTER USER ... PASSWORD`. With a hung node, Sign out did
nothing.

**Cause.** Chromium saves form values with each history entry. Sign out was only a reload.

**Fix.** The editor has `autocomplete="off"`. Sign out, and leaving the page, clear the credentials, text and results
before any reload.

**Test.** `ConsoleTest`: `reportsAPasswordChangeAndHidesItFromTheNextUser`, `signsOutWithoutAResponseFromTheNode`.

**Cost.** The browser no longer restores a draft after Back.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of D3.
