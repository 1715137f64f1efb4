# N332: a CSV cell did not fill the PATH columns that read its name

**Found by.** The developer, while comparing the formats for the generated test.

**How it showed.** The header `amount` left `amount_exact PATH '$.amount'` NULL, and a cell of JSON under `geo` left `PATH '$.geo.country'` NULL. JSON and Parquet filled both.

**Cause.** CSV matched a `PATH` column by its own name only.

**Fix.** If no cell has the column's name, the cell with the first name of its path fills it.

**Test.** `FieldMappingTest`, `ImportedValueTest`.

**Cost.** A cell of JSON is parsed twice for each column that reads it.

**Retest** (independent model tester). The first name of a path counted as a known column, which caused two regressions, both fixed:

- A cell that is not JSON, such as Python's `{'url': '/a'}`, gave NULL without the earlier message. If no column stores the cell whole, one that starts with `{` now rejects its row,
  and plain text, which gives NULL in JSON too, is reported (`ImportedValueTest.readsTheValuesOfAColumn`, `reportsPlainTextInACellThatOnlyAPathReads`).
- The row `page,user,/b` was taken for a possible header, and failed the import. In a later line, such a name now counts only if the current header has it
  (`ImportedValueTest.readsARowWhoseValuesAreTheFirstNamesOfPaths`).
