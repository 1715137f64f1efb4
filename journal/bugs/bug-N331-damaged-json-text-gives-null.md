# N331: truncated JSON in a Parquet text column gave a PATH column NULL

**Found by.** An independent model tester, by reading.

**How it showed.** `{"x": 2, "y` in the text column `s` gave NULL for `PATH '$.s.x'`, with exit status 0.

**Cause.** Text that was not valid JSON was passed on as a string, which has no fields.

**Fix.** Text that starts like the object or array that the path expects, and is invalid, rejects the row, as in a map column. Other text, such as `[INFO] started`, is still NULL.

**Test.** `ImportedValueTest`.

**Cost.** The other columns of such a row are in `system.rejected_records` only.
