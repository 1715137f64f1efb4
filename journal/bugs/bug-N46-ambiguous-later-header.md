# N46: an ambiguous CSV line put later values into other columns

**Found by.** An independent model tester, as two leads.

**How it showed.** In an all-text file headed `name,type`, the row `type,name` swapped all later values, with exit status 0.
After `id,name`, the header `id,comment` of a second export was a rejected row, and its comments were saved as names.

**Cause.** A line with all current names was always a header, and a line with one column name was always a row.

**Fix.** Both are errors that name the line: a valid row that would reorder the columns as a header, and an invalid row
without numbers that has a column name and differs from the header. Under `--columns` they are rows, but a reordered header
on line 1 is an error too.

**Test.** `CsvHeaderFinderTest`. Three of its cases asserted these guesses and now expect the error.

**Cost.** Such files must be split, or imported with `--columns`. Two readings remain fixed, because refusing them would refuse
ordinary files: a line that repeats the header is a header, which is reported, and a valid row with one column name is a row.

**Retest** (independent model tester, clients and connectors). Concatenated exports with repeated, reordered and added columns loaded; a file with an
invalid row that holds a column name is now refused whole, as the fix intends.
