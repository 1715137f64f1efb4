# N381: a blank blob disk let a restore take a stale backup

- **Found by:** an independent model tester of the fix for LS11.
- **How it showed:** The disk of the catalog and of one blob node was replaced. With another blob node paused, `catalog restore` took an older backup and lost an acknowledged `INSERT`.
- **Cause:** A blank disk that registers first in an emptied catalog knows no peers, so it reports that it has caught up. It then counted toward the majority that confirms the newest backup.
- **Fix:** That listing gets the disk ids of the backup. A node with another disk counts as lacking, unless every node answers.
- **Test:** `BlankDiskTest.doesNotCountForTheListingOfARestore`.
- **Cost:** If a disk was replaced after the newest backup and another of three blob nodes is down, the restore needs that node or `--backup PATH`.

**Retest** (independent model tester, late fixes). Only the reproduction was run again, and passed.
