# N1035: index keys kept the codecs of dropped columns on the heap

**Found by.** An independent model tester of the fix of [N970](bug-N970-heap-of-cached-columns.md), whose repeated drops made it serious. No release has those.

**How it showed.** With 150 tables of 1,500 columns and one index each, the live heap of a 4 GiB query node reached 1,129 of 1,152 MiB in the sixth pass, and it stopped answering.

**Cause.** `IndexSources` keeps an index key for two hours. The key referenced its generation, and so all codecs of the table, once for each drop.

**Fix.** The key holds an identity object instead.

**Test.** `TableCodecsTest.freesAReplacedCodecWhileAnIndexKeyOfItsGenerationExists`.

**Cost.** None.

**Retest** (independent model tester, heap and transactions). In 14 passes, the live heap stayed between 364 and 447 MiB, with right answers. N970's reproduction passes too.
