# LS2: after a column name was reused, its field filled the wrong column

**Found by.** An independent model tester.

**How it showed.** After `RENAME price TO price_v1`, `ADD price` and `RENAME price TO price_v2`, the field `price` filled `price_v1`. After
`DROP COLUMN email`, the field was stored in a column that once had that name, or that has a similar one. A renamed column preferred
`requestId` to its exact former name `request_id`.

**Cause.** A column kept its former names for ever, a dropped column kept none, and `ColumnMatcher` took the first holder, after all inexact matches.

**Fix.** A name belongs to the column that took it last. `Column.aliases` has the earlier names that a column still owns, also after `DROP COLUMN`;
`ADD` and `RENAME` take every spelling of the new name from the other columns. The matcher treats aliases as names, and ignores a field whose best match is dropped.

Clearing `formerNames` was the first idea. It fails twice: stored checkpoints hold a fingerprint of them, so an old log would replay with conflicts,
and `RESUME INGEST` needs to know that a column was ever renamed. The three commands therefore have the flag `assignsAliases`, which old entries lack.
For old definitions, `ColumnNames.resolveAliases` infers the owner where the order of the columns proves it. The name of a column that an earlier version dropped is not stored anywhere;
adding and dropping it once more claims it.

**Test.** `FieldMatchingTest`; `ColumnCommandTest` replays old entries to the fingerprint that 53112ab3 computes; the generated `FieldMappingTest`.

**Cost.** A new field in stored definitions and commands. An older catalog member would ignore it and diverge, so `COMPATIBILITY_VERSION` is 4: the upgrade needs a full restart.

**Retest** (independent model tester). A new `PATH` column with a renamed column's old name took that name, although no field reaches it by
name, so the field was stored nowhere. It now takes names only from other `PATH` columns (`FieldMatchingTest.keepsAFormerNameThatAPathColumnTakes`).

**No fix exists for the remainder.** An earlier version's `DROP COLUMN` erased the name. After `RENAME a TO b`, the statements `ADD a`, `DROP a` and the statements
`ADD x`, `DROP x` left equal definitions, yet the field `a` must be ignored after the first and fill `b` after the second. Ignoring it after both would lose a producer's values.
Files name the column only until they are merged, and only if rows were saved meanwhile. Expected to fail: `FieldMatchingTest.ignoresTheFieldOfAColumnThatAnEarlierVersionDropped`.
