# N114: each crash of a node left files in the temporary directory

**Found by.** The model developer: the fault tests had left 13,000 copies of the Snappy library, 3.5 GB.

**How it showed.** A node that is killed, or exits for lack of memory, leaves about 280 KB. A crash loop would fill the
temporary directory, and nodes then wait for space at their start (E12).

**Cause.** Snappy and LZ4 unpack a library under a random name, and delete it in a shutdown hook.

**Fix.** A node loads both at its start and deletes the files that it has mapped, which Linux allows.

**Test.** `NodeProcessTest.leavesNoLibraryInTheTemporaryDirectoryAfterACrash`.

**Cost.** None. A killed command, such as `import`, can still leave a file.

**Retest** (independent model tester, storage). After SIGKILL of a whole local cluster that had read LZ4 batches, a temporary directory with a space
in its name was empty; another cluster ingested Snappy and LZ4 batches.
