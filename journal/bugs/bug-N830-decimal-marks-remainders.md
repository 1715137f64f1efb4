# N830, N831: decimal marks in mixed CSV files

**Found by** an independent model tester of the fix for [N760](bug-N760-mistyped-number-refuses-file.md). 53112ab3 has both.

**How it showed.** N830: a German export after a longer English one in the same file stored `1.250` as 1.25, with a warning only about the commas.
N831: a column with `1.255` and one mistyped `"12,5"` was refused with every flag, and the error advised only `--decimal-comma`.

**Cause.** `CsvNumbers` compared the counts of points and commas across the whole file (N830), and its check of a single column ignored them (N831).

**Fix.** `MixedDecimalMarkDetector` refuses `1.250` and `7,250` in a part with decimal commas. A part is an export, or, without a repeated header, a block of rows with two commas and no certain point.
An export without a certain point is in doubt if another one has decimal commas.
N831's file stays refused, because a German export with one comma, appended without its header, has the same bytes. The error now also says to correct the values with a comma, and a warning names the first.

**Rejected.** Only counting for each export: it would refuse an English export whose certain points are in the previous one, and accept a German one whose commas are.
Loading N831's file (7a63bd5d, undone): that German export then stored `1.250` as 1.25, where it was refused. A wrong value is worse than a needless refusal.

**Test.** `CellFormatTest`: `refusesAThousandsPointInAnExportAfterOneWithDecimalPoints`, `namesTheCorrectionOfAMistypedCommaInAColumnWithThreeDecimalPlaces`, the four tests after them, and the tests of N611 and N760.
N831's test first expected the file to load, which was the unsafe behaviour.

**Retest** (independent model tester, import and table histories). 18 files on real nodes and 30,000 generated ones in-process gave no new wrong value; [N968](bug-N968-text-counts-as-decimal-point.md) remained.
57 of 2,342 files with mistyped values are now refused. The tester found the changed assertions as strict, and counts N831 as not fixed: only its message is better.

**Cost.** An English file is refused until its commas are corrected if two are in one block with a valid row like `1.255`, or if they are not the minority of their column in one export.

**Limit.** A German export with a single decimal comma, appended without its header, has the bytes of N760's file if that comma is in another column than its `1.250`. That value is 1.25; the comma's record is rejected with a warning.
