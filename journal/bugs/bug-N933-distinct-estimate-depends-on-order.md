# N933: `approx_count_distinct` depended on the scan path

- **Found by:** an independent model tester.
- **How it showed:** Estimates differed between scan paths and runs, although the manual promises the same results. The numbers 0 to 79,999 gave 79,681 in ascending order, 80,980 in descending order and 80,188 from a table.
- **Cause:** For a sketch that was not merged from several dense ones, the library's default estimator accumulates a term at each register change, so it depends on the order of rows.
- **Fix:** The composite estimator, which reads only the registers. The serialized state is unchanged.
- **Test:** `SketchStatesTest` compares shuffled, duplicated and randomly merged inputs of 1 to 100,000 values, and bounds the error.
- **Cost:** An unmerged sketch now has the documented standard error of 1.6%; in theory it had 1.3%. `approx_percentile` still varies between runs, as the manual says.

**Retest** (independent model tester, clones and estimates). 20 queries agreed across table layouts and four scan settings; on 6c826c46, 17 differed. The error was 1.1 to 1.9% RMS up to a million values. It found N1025.
