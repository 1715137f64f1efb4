# SE2: a repeated funnel failed on a row that its filter excludes

- **Found by:** two independent model testers, sessions and code review.
- **How it showed:** From the third run on, some runs of a funnel failed with `0A000`. On a view, the message quoted another tenant's value.
- **Cause:** A span index evaluates a step on all rows of a segment. `tryRunKernel` handed over to the engine only after errors of class 22, and `SliceStream` had a list of its own.
- **Fix:** Both use `ScanTask.findDeclineReason`, which covers every code that an expression can raise for a value: the classes 0A, 21, 22, 42 and 54.
- **Test:** The funnels of `HiddenValueTest.answersAsWithoutTheHiddenRows`.
- **Cost:** None.

**Retest** (independent model tester, sources, console and access). Only the reproduction was run again, and passed.
