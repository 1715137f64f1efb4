# N555: a later CSV header of PATH names was a row if one of its names was a number

**Found by** an independent model tester. The fix of N506 caused it.

**How it showed.** With `kind TEXT PATH 'event.kind'`, the header `event,2024` above `{"kind":"view"}` was stored as a row, without a warning.

**Cause.** Any cell that looked like a number ruled out a header.

**Fix.** A header is ruled out only if the line is a valid row with a value in a non-text column. Any other number or time only means that the JSON below must have the `PATH`'s field.

**Test.** `CsvHeaderFinderTest.refusesALaterHeaderWithOnlyTheFirstNamesOfPaths`. A test of N506 expected `7,geo` above `{"code":1}` in text columns to be a row. That is this bug, so it now has `{}` below.

**Cost.** Such a row in text columns is refused; `--columns` imports it. A header whose new name is a valid value of the typed column at its index is still a row.

**Retest** (independent model tester, last fixes). Five valid files import with the right counts. The header `event,y` above a `BOOLEAN` second column is stored as a row.

**Second fix.** One number or Boolean no longer rules out a header, because `2024` and `y` are plausible names. A date, a timestamp or two typed values do.
The cost is that a valid row with one such value and the first name of a `PATH` is refused if JSON below it has that field.

**Open.** A header with no fitting JSON below it, or with new names that are a valid time or two valid typed values, is still a row (`refusesALaterHeaderThatIsAlsoAnOrdinaryRow`, expected to fail).
The same bytes are an ordinary file with one header, which `readsTheFirstNameOfAPathAsAValueAbovePlainText` and `readsTheFirstNameOfAPathAsAValueAboveUnrelatedJson` require to load. No rule is right for both, and refusing both was N506.
With `country TEXT PATH 'geo.code'`, and a slash between lines:

| Bytes | As two exports | As one export |
|---|---|---|
| `city,country/Lyon,FR/geo,note/unknown,x` | The second has the columns `geo` and `note`, and one row with plain text in `geo` | Three rows, with the cities `Lyon`, `geo` and `unknown` |
| `clicks,paid,country/1,n,FR/2024,y,geo/2,n,{"code":1}` | The second has the columns `2024`, `y` and `geo`, and one row with the country `1` | Three rows; the second has 2024 clicks, is paid, and has the country `geo` |

**Retest** (independent model tester, source topics). `2024`, `y` and `NaN` as names are refused, and three valid files load.
