# C24: charts and exports differ from the table

**Found by.** An independent model tester, clients and connectors.

**How it showed.** Tooltips showed 0 for 0.000235 and a rounded id. A NULL date or a late series put dates out of order.
A single NULL was exported as a blank line.

**Cause.** Tooltips formatted a double. One unparsable label made the axis follow the row order.

**Fix.** Tooltips show the server's text. Dates keep their positions, and a note names the values that have none. Text
labels keep the order of every series. A row of one NULL is `""`.

**Test.** `ConsoleTest`: `tooltipsShowTheValuesOfTheTable`, `lineKeepsTheOrderOfXWithANullOrALateSeries`,
`exportsNoBlankLineForASingleNull`.

**Cost.** In a one-column export, NULL and the empty string look alike.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of C24.
