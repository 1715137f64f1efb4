# N830, N831: decimal marks in mixed CSV files

**State.** Open; no fix was tried. 53112ab3 has both.

**Found by.** An independent model tester of the fix for N760.

**N830.** A German export after a longer English one in the same file stores `1.250` as 1.25, and warns only about the commas. `CsvNumbers` compares the counts of points and commas across the whole file.
N611's fix refused the file, and N760's accepts it again. Counting for each export should fix it.

**N831.** A column with `1.255` and one mistyped `"12,5"` is refused with every flag, and the error advises only `--decimal-comma`. The check of a single column ignores those counts.

**Test.** `CellFormatTest.refusesAThousandsPointInAnExportAfterOneWithDecimalPoints` and `rejectsOnlyAMistypedCommaInAColumnWithThreeDecimalPlaces` are expected to fail.
