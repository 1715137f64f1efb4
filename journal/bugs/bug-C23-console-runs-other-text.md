# C23: the console runs or shows another statement than the visible one

**Found by.** An independent model tester, clients and connectors.

**How it showed.** A result appeared under a later statement; an invisible selection ran; a double click on a failing
selection ran the whole editor.

**Cause.** A run was ignored while another was in progress. The selection counted without focus, and an error collapsed
it.

**Fix.** A new statement cancels and replaces the running one, and a result names its statement. A selection counts only
while the editor has the focus, and survives an error. A double click's second click is ignored.

**Test.** `ConsoleTest`: `aNewStatementReplacesTheRunningOne`, `runsASelectionOnlyWhileItIsVisible`,
`runsAFailedSelectionAgainInsteadOfTheWholeText`.

**Cost.** The cursor does not move to an error inside a selection.

**Retest** (independent model tester, clients and connectors). In Chromium, twelve quick replacements of a running query left only the last result and
no running query, a triple click ran only a failing selection, and a selection without focus was ignored.
