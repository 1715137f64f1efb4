# A21: literal quotes in TSV join rows

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** 2 of 4 rows, and "rejected 0".

**Cause.** Two stray quotes in one column are valid CSV quoting.

**Fix.** In a TSV file with one row a line that breaks RFC 4180, quotes are text. A file that is valid both ways needs
`--quoting`. [import.md](../design/import.md) has the alternatives and wrong guesses.

**Test.** `InputFileTest`.

**Cost.** A TSV file is read once more.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A21.
