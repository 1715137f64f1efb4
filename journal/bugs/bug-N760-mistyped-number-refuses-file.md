# N760: one mistyped number made an English CSV file unloadable

**Found by** an independent model tester, as a regression of the fix of [N611](bug-N611-point-as-thousands-separator.md).

**How it showed.** A file with the prices `12.99`, `"3,5"` and `7.25` and weights like `1.255` was refused without a flag and with either flag.

**Cause.** `CsvNumbers` took one decimal comma as evidence for the whole file, although the rest of its column had decimal points.

**Fix.** A column with more certain decimal points than decimal commas is no evidence for other columns. Only the record with the comma is rejected. The remaining refusal also advises correcting the column.

**Rejected.** Ignoring every column with any decimal point: one stray `3.5` in a German file would then store `1.250` of another column as 1.25.

**Test.** `CellFormatTest`: `readsAPointBeforeThreeDigits`, `refusesAPointThatMaySeparateThousands`.

**Limit.** A column with at least as many decimal commas as points must still be corrected first.

**Retest** (independent model tester, import). The original file and one of 200,000 rows load. Two remainders were fixed as [N830 and N831](bug-N830-decimal-marks-remainders.md).
