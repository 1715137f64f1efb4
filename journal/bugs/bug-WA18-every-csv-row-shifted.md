# WA18: a CSV file in which every row had an unquoted separator was loaded shifted

**Found by.** An independent model tester, by reading what N198 had left.

**How it showed.** Under `id,price,discount`, a file of rows like `2,1,299.00,` was saved with the price 1 and the discount 299.

**Cause.** An extra empty cell in every row was taken for a separator at the end of each line.

**Fix.** `CsvShiftDetector` refuses the export if every row is also valid with two cells joined into a number with thousands separators or a decimal comma,
or into text with a space after the separator. A separator at the end of the header settles it.
Refusing every such file would refuse the documented exports with trailing separators. `a,b,` for the text `a,b` in every row cannot be told from those, and is read as they are.

**Test.** `InputFileTest.refusesRowsThatMayAllBeShiftedByAnUnquotedSeparator` and `acceptsTrailingSeparatorsIfARowOrTheHeaderRulesOutAShift`.

**Cost.** A real export with trailing separators is refused if all its rows have both readings.

**Retest** (independent model tester). A fully quoted file with trailing separators was refused. The check now skips a file whose header is
quoted, because its writer would quote a value with a separator.

**No fix exists for the remainder.** Under `order_id,note,amount`, the line `1,room,12,` is the note `room` and the amount 12 from a program that ends each row
with a separator, and the note `room,12` without an amount from one that does not quote. The bytes are equal, so any reader misreads or refuses one of the
two. A refusal would end the documented import of every such export with a text column, to protect a file in which each row has exactly one such value.
Expected to fail: `InputFileTest.refusesRowsThatAreAllShiftedByAnUnquotedSeparatorInText`.
