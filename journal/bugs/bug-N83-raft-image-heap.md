# N83: the Raft image of a long history exhausted the catalog's heap

- **Found by:** an independent model tester, memory.
- **Symptom:** With the snapshot history at its bound, a member with 317 MiB of heap died when an image was due, and again at each start.
- **Cause:** The image's JSON, which is nearly as large as the history, was held twice before compression, and likewise when it was loaded.
- **Fix:** JSON streams through Zstandard in both directions, so only the compressed image is in memory. The format is unchanged.
  A follower also drops its own history before it decodes the leader's image. That part was found by reading, and no test measures it.
- **Alternative:** Streaming to the file would mix encoding time with disk time, which the check for a hung disk tells apart.
- **Test:** `CatalogCodecTest`.
- **Cost:** None measured.

**Retest** (independent model tester, storage). Three 384 MiB members with the history at its bound and an image every 300 entries were killed, paused
and restarted under load; none died, and no count failed or went back.
