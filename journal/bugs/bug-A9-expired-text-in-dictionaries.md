# A9: text of expired rows stays in dictionaries

**Found by.** A model reviewer, by reading the code.

**How it showed.** A test found the text of late rows in other files after those rows had expired.

**Cause.** A merge added all rows of a chunk to the dictionary, also those that it wrote to another file.

**Fix.** `DictionaryBuilder` skips the rows that are not written.

**Test.** `RetentionTest.leavesNoTextOfExpiredRowsInDictionaries`.

**Cost.** None. Existing files keep such text until they are merged or expire.

**Retest** (independent model tester, operator tools). Expired text in dictionaries: after retention, no stored object, searched with its pages
decompressed, held the expired rows' partition values, bucket keys, text, map keys or map values.
