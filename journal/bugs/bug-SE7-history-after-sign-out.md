# SE7: a user's history outlasts the next user's sign-out

**Found by.** An independent model tester.

**How it showed.** An administrator reloaded the console, and the next user signed out. The administrator's statements stayed in
the browser.

**Cause.** Sign out deleted only the signed-in user's key, and a reload ends a session without signing out.

**Fix.** Sign out deletes the history of every user.

**Test.** `ConsoleTest.signOutDeletesTheHistoryOfAUserWhoReloaded`.

**Cost.** Users who share a browser profile lose their history when one of them signs out.

**Retest** (independent model tester, sources, console and access). Sign out cleared every history.

**Retest** (independent model tester, sessions). Ten command lines printed no word of a password.
