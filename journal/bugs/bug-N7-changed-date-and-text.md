# N7: an offset moves a date, and an emoji becomes an escape

**Found by.** An independent model tester, clients and connectors.

**How it showed.** `2027-01-07T19:00:00-05:00` became the date 2027-01-08. A nested emoji in a JSON array file was
stored as escape text.

**Cause.** Dates were tested for midnight in UTC. Jackson's byte generator escapes surrogate pairs by default.

**Fix.** A date's time must be midnight as written. The generator writes UTF-8.

**Test.** `RecordConverterTest`; `InputFileTest.keepsNestedTextOfAJsonArrayAndRejectsUnpairedSurrogates`.

**Cost.** A date with a time takes the slower parser.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of N7.
