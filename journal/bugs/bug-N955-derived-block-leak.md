# N955: building a derived column could leak a block of native memory

- **Found by:** an independent model tester who read the code. The developer confirmed it with a test.
- **How it showed:** With a segment's row order evicted and the input column cached, one block stayed referenced after its segment was dropped. No row was wrong.
- **Cause:** The build missed the row order. That miss also loaded the scan's expected columns, including the derived one, and `SegmentReader.buildBlock` then overwrote its reference to the loaded block.
- **Fix:** The reader keeps the loaded block, which is already cached, and releases the built one.
- **Test:** `DerivedColumnTest.freesADerivedBlockThatAMissWithinItsBuildHasLoaded`. It was not repeated on a cluster, where no client can choose the evicted block.
- **Cost:** None.
