# WA22: a Parquet double in a text column was `501.0`, but `12345678`

**Found by.** An independent model tester.

**How it showed.** Ids that a data frame had turned into doubles had a fraction below ten million, and none above.

**Cause.** `ScalarJson.formatFloat` wrote whole numbers exactly only from where Java starts to use an exponent.

**Fix.** No whole number has a fraction, and numbers from 0.0001 to 10<sup>19</sup> have no exponent.

**Test.** `ImportedValueTest`.

**Cost.** Rows that were imported earlier keep `501.0`.

**Retest** (independent model tester, fields and import). The case held.
