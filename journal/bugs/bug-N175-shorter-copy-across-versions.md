# N175: a shorter copy of a CSV file that an earlier version loaded is saved again

**Found by.** An independent model tester, clients and connectors, in the fix of N123.

**How it showed.** f1b6ba5 imported 100 rows, and this version then saved their first 64 again. Rejections of such an import are also
miscounted after a restore (N133).

**Cause.** N123 changed the hashes of CSV records, and N133's marker is new.

**Fix.** None: CHANGELOG.md has the upgrade step. Only the unreleased commits after 48cf409 stored those hashes, and 48cf409 recognizes no
file at all. The tester also appended rows to a loaded file after removing its final blank lines. That is an edited copy, which the manual
says is a new file.

**Test.** None.

**Cost.** None.
