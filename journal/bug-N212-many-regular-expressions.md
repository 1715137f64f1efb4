# N212: 400 large regular expressions in one statement ended every query node

**Found by.** An independent model tester, overload and memory.

**How it showed.** `url ~ '(x{250}){250}0' OR ...` caused `OutOfMemoryError` on two 4 GiB nodes.

**Cause.** Each kernel of each driver kept its last matcher, of up to 10 MB, without a reservation. N135 missed this state.

**Fix.** A kernel refers weakly to its matchers.

**Test.** `RegularExpressionsTest`.

**Cost.** A pattern is compiled again after a garbage collection.
