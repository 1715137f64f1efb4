# V11, V12: a double key press in the console

**How it showed.** Ctrl+Enter twice on an `INSERT`, 200 to 400 ms apart, stored two rows on a screen that showed one run. At 80 to 150 ms, the second press met the running write,
and "Not run" stayed on screen for the statement that committed.

**Cause.** Only the browser's click count and key auto-repeat were ignored. Two separate key presses have neither.

**Fix.** A press of Run or Ctrl+Enter within 500 ms of the previous one does not repeat a write, and a press during the same statement does nothing.
Any interval can be missed, so the summary also counts consecutive commits of one text. A confirmation for every repeated write was rejected: it would be dismissed by habit.

**Test.** `ConsoleWriteTest.insertsOnceForADoubleKeyPressAndCountsALaterRun` and `reportsOnlyTheCommitIfTheKeyIsPressedAgainDuringTheWrite`, in Chromium. Both failed before.
