# N565: a commit undid five unrelated ones

**Found by.** An independent model tester of the restore fixes, who read the commit's list of files.

**How it showed.** At b4cd4dfe, the cases of N505, N506 and N507 failed again. No test failed, because the commit also removed their tests.

**Cause.** It should have changed one test, but also set 31 files back to an earlier state, probably from a stale work tree.

**Fix.** 952c009d restores those files. A search of all commits since e1bb715b for files that return to an earlier content found only one more, an intended revert.

**Test.** The restored tests of N505 to N508, N530 and N531.
