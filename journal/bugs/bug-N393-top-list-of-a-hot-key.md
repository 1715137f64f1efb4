# N393: a descending top list over the funnels of a hot key exceeds a small memory limit

**Found by.** A model tester's [comparison of scans](../design/scan-comparison.md).

**How it showed.** With `query.max_memory=48MiB` and 700,000 items of one user, the ascending list answers and the descending one then fails with `53200`. Both answer with 437,500 items, and the descending one did as the first query.

**Cause.** A trace of the reservations showed 27 MB of rows from task replies on the coordinator, which cannot spill. A stage accepted 2 MiB of encoded replies
under any limit, and these regular rows grow up to 16 times when decoded. N221's fix had kept that minimum. Earlier guesses, both wrong, were the coordinator's bounds and the aggregation that was refused.

**Fix.** The replies of any stage get at most a 64th of the query's limit, which is a quarter of it when decoded. Larger outputs stay on the workers, where they can spill.

**Test.** `HotKeyTopListTest`, and `QueryLifecycleTest.boundsInlineRepliesBehindCombinersByTheMemoryLimit` for the budget.

**Cost.** Under a limit below 128 MiB, or 1 GiB behind combiners, more outputs are fetched by a separate call.

**Retest** (independent model tester, planner). 493 distributed results at 48 MiB equaled PostgreSQL's, also with killed nodes. The original funnel was not run.
