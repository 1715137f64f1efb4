# N124: a guessed separator or quoting splits values

**Found by.** An independent model tester, clients and connectors.

**How it showed.** With `--columns`, `/home,text/html; charset=utf-8` was split at the semicolon. A `.tsv` file with one column lost final
commas. A quoted stack trace in a TSV file became several rows.

**Cause.** A tie between separators had a fixed order, and one column always meant a comma. The first and last lines of a quoted cell each
seemed to hold a literal quote.

**Fix.** A tie is an error, unless the extension `.tsv` or `--decimal-comma` decides it. A TSV file whose quotes may join lines needs
`--quoting`. The first version also decided by the validity of rows (N167).

**Test.** `CsvHeaderFinderTest`.

**Cost.** Some files that loaded by a right guess now need a header or `--quoting`. A TSV file with literal quotes is parsed once more.

**Retest** (independent model tester, clients and connectors). The original cases are refused or correct, but of 30 files compared with f1b6ba5, those
with decimal commas were silently split at the comma or had their rows merged (N167).
