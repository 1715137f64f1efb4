# F9: two decommissions remove the last writer

**Found by.** Independent model tester, operator tools.

**How it showed.** Both writers, or both query nodes, were removed at once.

**Cause.** The tool checked the minimum before it submitted the command.

**Fix.** The state machine checks it when it marks the node as draining. A new field of the command asks for this, so older log
entries replay unchanged.

**Test.** `NodeRulesTest.refusesToDrainTheLastWriter`.

**Cost.** None.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F9.
