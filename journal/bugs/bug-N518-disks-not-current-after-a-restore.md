# N518: after a restore, rebooted blob disks never became current

- **Found by:** an independent model tester of the fix for [N383](bug-N383-rolled-back-machine.md).
- **How it showed:** All machines rebooted, and the catalog was emptied and restored. A later reboot of the catalog's machine, with one blob node down, left the catalog suspended.
- **Cause:** A disk was checked once, against the catalog of that time. An emptied catalog verified nothing. In the reverse case, a check against a rolled-back catalog made the disk current after the restore.
- **Fix:** The check records the catalog's incarnation. A disk that is not current copies the markers and is checked again when that changes. Its node stays ready meanwhile.
- **Test:** `RestoredCatalogTest`, all three cases.
- **Cost:** One more check of each such disk after a restore.
- **Remainder:** Disks that rebooted before a new cluster's first backup had the same problem, within one incarnation. A disk whose check found no required object is now checked again whenever the catalog's position changes.

**Retest** (independent model tester, restore). The disks became current after a restore, and a later reboot with one blob node down served.

**Retest** (independent model tester, catalog). Disks that rebooted before the first backup become current.
