# A4: `13m` was read as minutes, and `13 months` was refused

- **Found by:** a model that reviewed the release.
- **Symptom:** All rows were gone in 15 s.
- **Cause:** The option used the duration parser of the settings.
- **Fix:** `TableOptions` takes spelled-out units, and refuses a bare `m` in new statements. Months and years have their maximum length.
- **Test:** `TableOptionsTest`.
- **Cost:** Statements with `m` must change. A stored `m` still means minutes.

**Retest.** A new independent model tester (storage) found N33.
