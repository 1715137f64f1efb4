# WA17: the console misreports writes

**Found by.** An independent model tester.

**How it showed.** Every write showed "0 rows". A write that Preview replaced was canceled or committed without a report. The
hints for `58030` and for an edited text said to run it again. The hint for `BEGIN; DELETE; ROLLBACK` said to select one
statement, which committed the `DELETE`.

**Cause.** The page treated every statement as a query, and could not know otherwise until it had run.

**Fix.** The token of [LS9](bug-LS9-console-repeats-a-write.md) tells the page before a write runs. A running write is not
replaced, leaving the page asks first, its result is never outdated, and an open outcome says to check the effect. A statement
that is replaced earlier has changed nothing, and a notice says so. The server's hint for several statements says that each
request commits at once.

**Test.** `ConsoleWriteTest`: `reportsACommitAndNeverSuggestsRepeatingIt`, `keepsARunningWriteInsteadOfReplacingIt`,
`reportsAWriteThatWasReplacedBeforeItRan`, `explainsThatATransactionCannotRunInParts`.

**Cost.** No other statement runs in that tab until a write ends or is canceled.

**Retest** (independent model tester, sources, console and access). Cancel and replacement reported the true outcome.
