# N1070: merges catch up more slowly while one of two writers is cut off from S3 (open)

**Found by.** A model developer, with the reproduction of E9 in which the planning writer is cut off from the store.

**How it showed.** The script sends 108,000 rows in 180 s to writers of one core and 1 GiB, and needs 20,000 of them merged. It failed once in five runs of b1804497, at a load average of up to 118.
No row was reported missing; unmerged rows stay in level-0 files.

| Commit | Merged rows, in thousands |
|---|---|
| 53112ab3 | 101; 72; 66; 84 |
| 6c826c46 | 35 |
| b1804497 | 0; 34; 29; 36; 40 |

**Cause.** Not found. In the passing runs with logs, the lease moved 48 to 73 s after the cut, against 44 to 52 s on 53112ab3, which explains only a part. The failing run kept no logs.
6c826c46 is as slow, so an earlier fix causes it. The memory bounds of merges (024a2e80, c76b112e) are a guess.

**Fix.** None was tried, and there is no test.
