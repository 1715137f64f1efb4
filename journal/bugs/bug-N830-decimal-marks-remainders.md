# N830, N831: decimal marks in mixed CSV files

**Found by** an independent model tester of the fix for [N760](bug-N760-mistyped-number-refuses-file.md). 53112ab3 has both.

**How it showed.** N830: a German export after a longer English one in the same file stored `1.250` as 1.25, with a warning only about the commas.
N831: a column with `1.255` and one mistyped `"12,5"` was refused with every flag, and the error advised only `--decimal-comma`.

**Cause.** `CsvNumbers` compared the counts of points and commas across the whole file (N830), and its check of a single column ignored them (N831).

**Fix.** `MixedDecimalMarkDetector` refuses `1.250` and `7,250` in a part with decimal commas. A part is an export, or, without a repeated header, a block of rows with two commas and no certain point.
An export without a certain point is in doubt if another one has decimal commas. In the column of `1.250`, commas count as mistyped if points are the majority, no two commas are successive, and none is like `1.234,5`.

**Rejected.** Only counting for each export: it would refuse an English export whose certain points are in the previous one, and accept a German one whose commas are.
Only using the majority for N831: a German export appended without its header would then store 1.25, where it was refused.

**Test.** `CellFormatTest`: `refusesAThousandsPointInAnExportAfterOneWithDecimalPoints`, `rejectsOnlyAMistypedCommaInAColumnWithThreeDecimalPlaces`, the four tests after them, and the tests of N611 and N760.

**Cost.** An English file is refused until its commas are corrected if two are in one block with a valid row like `1.255`, or if they are not the minority of their column in one export.

**Limit.** A German export with a single decimal comma, appended without its header, has the bytes of an English file with one mistyped value: `3.5`, `7.25`, `12,5`, `1.250` in one column. Its `1.250` is 1.25; the comma's record is rejected with a warning.
