# J3: an import stored NULL for the empty text of pyarrow's CSV

**How it showed.** pyarrow quotes the header and the text cells, writes empty text as `""` and NULL as nothing. `loglake import` stored NULL for both, without a message.

**Cause.** A quoted header was taken as proof that the program quotes every cell, and so has only `""` for NULL.

**Fix.** `EmptyCellDetector` looks at the cells. `""` is NULL only if all of them are quoted, one of a column that is not text too, and then the command says so. Always following `COPY FROM` was rejected: the exports of PowerShell and of Python's `QUOTE_ALL` would then differ from the same table without quotes.

**Test.** `InputFileTest.keepsEmptyTextBelowAQuotedHeaderIfACellIsUnquoted`, `DataToolsTest` with pyarrow.

**Cost.** A fully quoted file is read once more. A file of text columns only, or of Python's `QUOTE_NONNUMERIC`, now gives empty text for `""`, as in `COPY FROM`.
