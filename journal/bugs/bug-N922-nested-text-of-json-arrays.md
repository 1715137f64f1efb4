# N922: importing a JSON array rewrote the text of nested values

- **Found by:** an independent model tester of clients and connectors.
- **How it showed:** `[{"context": {"url": "a\/b"}}]` stored `{"url":"a/b"}`, whereas JSON lines keep the text.
- **Cause:** `JsonDocumentReader` wrote each token again.
- **Fix:** A record on one line is passed on as its source text, unless only its compact form fits 1 MiB. The hashes of import states and the comparison
  with records that an earlier version sent still use the compact form, so that files of earlier imports are recognized.
- **Test:** `InputFileTest.keepsTheSourceTextOfOneLineRecordsInAJsonArray` and `hashesTheCompactRecordsOfAJsonArray`.
- **Cost:** A buffer of up to 4 Mi characters. New rows can differ in nested text from rows of earlier imports, also within one resumed import.
- **Open:** A record of several lines is still rewritten. Its source text would store the indentation, so an indented copy of a file would load other values than the file.
  A fix would remove whitespace outside strings and keep the escapes. Expected failure: `InputFileTest.keepsTheEscapesOfAnIndentedRecord`.

**Retest** (independent model tester, SQL and imports). Ten encodings and layouts of 70,006 records equal the import of JSON lines. Killed imports of four versions resumed with each record once. One regression: [N1005](bug-N1005-unpaired-surrogate-in-utf-32.md).
