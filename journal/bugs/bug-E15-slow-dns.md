# E15: one slow name lookup stalls all calls

**Found by.** Independent model tester, runtime.

**How it showed.** With slow DNS for a dead catalog follower's name, healthy nodes stalled 20 s of every 30.

**Cause.** `NettyRpcClient` resolved names on its event loop.

**Fix.** It resolves on a separate thread for each new connection.

**Test.** `RpcTest.servesOtherCallsWhileANameLookupBlocks`.

**Cost.** A thread hand-off for each new connection.

**Retest** (independent model tester, query memory). With the catalog leader killed and lookups of its name timing out, all 61 statements of 65 s
answered, the slowest in 2.9 s.
