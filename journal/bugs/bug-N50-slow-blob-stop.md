# N50: a blob node with a low repair rate took a minute to stop

- **Found by:** an independent model tester, storage.
- **Symptom:** A stop took 62 s with a very low `blob.repair_rate`.
- **Cause:** Guava's `RateLimiter.acquire` ignores interrupts, and the stop waits for the fetch threads. The scrub used it too.
- **Fix:** Both poll with an interruptible sleep (`ByteRateLimiter`).
- **Test:** `BlobRecoveryTest.stopsWhileRepairWaitsForItsRateLimit`.
- **Cost:** None.

**Retest** (independent model tester, storage). A replacement blob node with a repair rate of 1 KiB stopped in 0.1 s.
