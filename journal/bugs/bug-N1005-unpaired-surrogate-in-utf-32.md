# N1005: importing JSON in UTF-32 or CESU-8 stored `?` for an unpaired surrogate

**Found by.** An independent model tester of the fix of [N922](bug-N922-nested-text-of-json-arrays.md), which brought it to arrays. JSON lines have it in 53112ab3 too.

**How it showed.** `a`, U+D83D, `b` was stored as `a?b`, with exit status 0.

**Cause.** Java's decoders of these encodings let unpaired surrogates pass, and `String.getBytes` replaces them.

**Fix.** Both readers use a strict encoder (`InputFile.encodeUtf8`), so the file is refused, as one in UTF-16 is.

**Test.** `InputFileTest.refusesAnUnpairedSurrogateInUtf32`.

**Cost.** Before N922's fix, an array rejected only that record.

**Retest** (independent model tester, imports). The reproduction is refused, and 14 ordinary files in six encodings import unchanged.
