# N81: a long text parameter was refused

- **Found by:** independent model tester, clients, in the fix of B2.
- **How it showed:** A parameter of 1.8 MB of words got `53200` on a small node; 48cf409 accepted it.
- **Cause:** `RequestMemory` reserved 256 bytes for each word of a parameter, as for a token of SQL.
- **Fix:** A parameter in text form, also over HTTP, reserves that only for each comma, because it may be cast to an array.
- **Test:** `SessionStatementTest.acceptsTextParameterOfManyWords`.
- **Cost:** Text with hundreds of thousands of commas is still refused on a small node.

**Retest** (independent model tester, clients and connectors). A parameter of 1.8 MB of words and arrays of 100,000 numbers were accepted, and 48
concurrent statements that split such a parameter did not end a small query node.
