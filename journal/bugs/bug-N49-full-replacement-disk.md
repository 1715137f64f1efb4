# N49: on a full store, a replacement disk never became ready

- **Found by:** an independent model tester, storage.
- **Symptom:** `/ready` kept answering 503, which stops a rolling replacement.
- **Cause:** The disk waited for its whole share, which on a full store includes objects that its predecessor had no space for.
- **Fix:** It first copies the objects that only one peer holds, and ignores ordinary repair requests until it is ready. With those objects, a full disk is ready.
- **Test:** `BlobRecoveryTest.fullReplacedDiskIsReadyOnceNoObjectHasOneReplica`.
- **Cost:** On a full store, readiness means two replicas instead of three. A disk without space for a last replica still stays unready, because the next replacement could lose that object.

**Retest** (independent model tester, storage). All four disks of a full store were replaced in turn; each was ready within 4 s, and verify afterwards
reported seven files with missing replicas.
