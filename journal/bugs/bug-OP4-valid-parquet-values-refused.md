# OP4: valid Parquet files and dates were refused

**Found by.** Independent model testers. NaN through a `PATH` was a known issue.

**How it showed.** Refused or rejected were: NaN in a FLOAT16 column, or at a `PATH` into a struct; a footer with `num_rows` 0; `dt=20260501` and the CSV date `20251130`;
a row whose struct had binary or large text in a field that no column reads.

**Cause.** For a nested `PATH`, the whole top-level value was written as a JSON record, which has no NaN, no bytes and at most 1 MiB. FLOAT16 took the same route.

**Fix.** `FieldSelection` follows the path through structs, lists and maps in Parquet's own levels, and only the value there is converted, directly where the types agree.
The row groups' counts replace a total of 0. Every format accepts `YYYYMMDD` for a date.

**Test.** `ImportedValueTest`.

**Cost.** A file of which no field can fill any column is now refused also if it has the first name of a `PATH`.

**Retest** (independent model tester, fields and import). 13 Parquet types into 8 column types had no wrong value. FLOAT16 and a row count of 0 were not tried.
