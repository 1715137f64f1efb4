# N167: invalid values selected a wrong separator or quoting

**Found by.** An independent model tester, clients and connectors, in the fix of N124.

**How it showed.** `Hamburg;1.234,56` was split at its decimal comma. Four TSV rows between two literal quotes became one.

**Cause.** The fix of N124 took the reading with more valid rows, although the right reading can have invalid ones. The validity check also
rejected `1.234,56`.

**Fix.** Validity decides neither question any more, and the check accepts such numbers.

**Test.** `CsvHeaderFinderTest.takesNoDecimalCommaForTheSeparator`, `refusesQuotesThatMayOrMayNotJoinLines`.

**Cost.** See N124.

**Retest** (independent model tester, query execution). The original amounts load correctly and the files with literal quotes are refused, but a
multi-line cell still selects the decimal comma as the separator (N193).
