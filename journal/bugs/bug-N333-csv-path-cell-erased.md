# N333: a later CSV cell erased the cell of a PATH column

**Found by.** An independent model tester, clients and connectors.

**How it showed.** With `page_url TEXT PATH '$.context.page.url'` and `context TEXT`, the header `id,page_url,context` left `page_url` NULL, with exit status 0. That is the table's own export.

**Cause.** The row became a JSON record with the keys `$.context.page.url` and `context`. The second is the start of the path, and the last duplicate wins. Two columns with one path shared a key too.

**Fix.** That of N330: a CSV record has one key for each column, and is converted without paths.

**Test.** `ImportedValueTest.keepsTheCellOfAPathColumnBesideOtherCellsOfThatPath`.

**Cost.** None.

**Retest** (independent model tester, late fixes). Only the reproduction was run again, and passed.
