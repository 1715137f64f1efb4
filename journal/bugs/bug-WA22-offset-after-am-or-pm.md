# WA22: `'12:00 am-03:30'` was another time than in PostgreSQL

**Found by.** A model tester's comparison with PostgreSQL.

**How it showed.** `'2026-01-05 12:00 am-03:30'::timestamptz` was 03:30 UTC, and 08:30 in PostgreSQL 15.

**Cause.** PostgreSQL reads `am-03:30` as a POSIX zone named "am", east of Greenwich, and so drops the AM. LogLake read midnight at -03:30.

**Fix.** The text has two readings, and the one of PostgreSQL is hardly what its author meant, so it is refused with `22007`. With a space before the offset, both agree.

**Test.** `TextValueTest.refusesAnOffsetThatPostgresReadsAsPartOfAZoneName`.

**Cost.** Such text, and `11:00 pmZ`, which PostgreSQL refuses too, is now an error in SQL. Ingested records are read as before.

**Retest** (independent model tester). The fix also refused `'10:00PM+02'`, which 53112ab3 and PostgreSQL read alike: only a `-` joins AM or PM to a zone name.
Now only that form is refused (`TextValueTest.readsAPositiveOffsetDirectlyAfterAmOrPm`). The test that expected the refusal of `12:00pm+3` has `12:00pm-3` instead.
