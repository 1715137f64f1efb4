# N40: an empty blob node is never ready in a rolling upgrade

- **Found by:** an independent model tester, storage. The fix of C1 caused it.
- **Symptom:** The first upgraded blob node of a cluster without tables reported that its healthy peers did not answer.
- **Cause:** An empty disk must catch up, and the previous version lacks `blob.list_share`.
- **Fix:** A peer that has registered no disk id is asked with `blob.list`, and the caller selects its share.
- **Test:** `BlobRecoveryTest.emptyDiskCatchesUpFromNodesOfTheEarlierVersion`.
- **Cost:** A full listing of each peer of the previous version when a node starts.

**Retest** (independent model tester, operator tools). Blob nodes upgraded in turn onto empty disks beside peers on 48cf409 were each ready within
seconds, and no acknowledged record was lost.
