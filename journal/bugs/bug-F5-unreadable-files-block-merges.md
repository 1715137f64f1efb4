# F5: eight unreadable files block all merges

**Found by.** Independent model tester, storage.

**How it showed.** No level-0 file of the table was merged in five minutes.

**Cause.** Each job found one bad file, whose delay had ended before the last one was found.

**Fix.** A job names all unreachable inputs, and all unreadable files share one delay, which each new one extends.

**Test.** `CompactionTest.mergesOtherFilesWhileManyAreUnreachable`, `mergesOtherFilesWhileManyAreCorrupted`.

**Cost.** One small read for each input.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F5.
