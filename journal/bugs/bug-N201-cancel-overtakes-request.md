# N201: a canceled task of over 256 KiB kept running

**Found by.** An independent model tester, overload and memory.

**How it showed.** After 60 concurrent statements had failed or timed out, a worker ran their tasks for another 100 s with 64 MiB reserved.

**Cause.** Small RPC messages overtake large ones. The server got the `CANCEL` of a partly sent request first, ignored it, and then started
the call.

**Fix.** A message waits behind the partly sent message of the same call. The frames are unchanged.

**Test.** `RpcTest.cancelsHandlerOfAPartlySentRequest`.

**Cost.** None.

**Retest** (independent model tester, query execution). The finder's script passes. After 273 timeouts of large broadcast joins with worker
pauses, all three nodes had 0 bytes reserved; 76 concurrent answers were right.
