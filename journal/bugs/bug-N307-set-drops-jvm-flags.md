# N307: `server --set` starts without JVM flags

**Found by.** An independent model tester of the transaction fixes. It came with the fix of SE7, and was never released.

**How it showed.** `/ready` was 200, but scans failed with `NoClassDefFoundError`, and `node.memory` did not bound the heap.

**Cause.** The launcher parses the arguments first to compute the flags, with a parser of its own that lacked the new converter. It took
the error for one that the command would report.

**Fix.** Both use one configuration of the parser.

**Test.** `ServerJvmOptionsTest`.

**Cost.** None.

**Retest** (independent model tester, transactions). The tester confirmed the fix.
