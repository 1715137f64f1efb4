# N212: 400 large regular expressions in one statement ended every query node

**Found by.** An independent model tester, overload and memory.

**How it showed.** `url ~ '(x{250}){250}0' OR ...` caused `OutOfMemoryError` on two 4 GiB nodes.

**Cause.** Each kernel of each driver kept its last matcher, of up to 10 MB, without a reservation. N135 missed this state.

**Fix.** A kernel refers weakly to its matchers.

**Test.** `RegularExpressionsTest`.

**Cost.** A pattern is compiled again after a garbage collection.

**Retest** (independent model tester, query execution). The finder's script passes, as do 400 large patterns in four other forms; six such
statements at once time out and end no node. Five regular expression scans take as long as on 978b5145.
