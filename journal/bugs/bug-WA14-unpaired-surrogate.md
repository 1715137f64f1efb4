# WA14: an unpaired surrogate became a question mark

**Found by.** An independent model tester.

**How it showed.** `DELETE ... WHERE label = $1` with the HTTP parameter `"why\ud83d"` deleted the row `why?`.

**Cause.** `String.getBytes` replaces an unpaired surrogate. Escapes let one into a string in four places that did not check: HTTP requests, `E'...'`, `json` values and maps.

**Fix.** Each of them refuses it, as `jsonb` and `COPY` did. An incomplete `\u` escape in `E'...'`, which lost its backslash, is an error too.

**Test.** `TextValueTest`, `QueryEndpointTest.refusesAnUnpairedSurrogate`.

**Cost.** One pass over each such string.

**Retest** (independent model tester, fields and import). No wrong value in literals and JSON. HTTP parameters were not tried.
