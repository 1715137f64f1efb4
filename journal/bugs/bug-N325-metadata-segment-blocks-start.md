# N325: after 29 hours of uptime, a rebooted or emptied Kafka node exited at every start

**Found by** an independent model tester. 53112ab3 has it too.

**How it showed.** The process exited with `String value length exceeds the maximum allowed (20000000)`. After a power failure two of three nodes did so, and `kafka.accept_data_loss` did not help.

**Cause.** A peer sent all files of its metadata log as base64 strings in one JSON message. An idle log grows by 144 bytes/s, so a segment passes the parser's limit after 28.9 hours. No test ran a log of that size.

**Fix.** `MetadataLogTransfer` lists the files with their sizes and checksums, and reads them in chunks of 1 MiB into the directory that `MetadataLogReplacement` then renames. The search for the copy's last intact batch maps one segment at a time.

| Option | Verdict |
|---|---|
| Raise the parser's limit | Both nodes would hold up to 66 MB several times, in a heap of 384 MiB |
| Chunks without a checksum | No-op batches have equal sizes, so a truncation between two chunks could splice two diverged logs into a valid file |
| Copy only the last snapshot and what follows | `InSyncHistory` reads the earlier records |

A copy whose checksum differs begins again, up to five times. The election state is part of the listing, so that elections cannot prevent a copy.

**Test.** `MetadataLogTransferTest`. With four full segments (66 MB), the tester's script passes for a reboot, an emptied disk and a power failure of all nodes.

**Cost.** The peer reads its log twice. Two RPC methods replace one, within an upgrade that is not a rolling one anyway.

**Retest** (independent model tester, late fixes). With a log of 46 MB and kills or pauses during the copy, every node was ready within 16 s, and none of 28,242 records was lost or repeated.
