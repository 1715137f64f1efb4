# A text index in daily files

## Problem

An uncached `LIKE` decompresses the whole column: 65 to 95 ns a row for `url` on the streaming path. The cache's token index is lost with each restart and merge.

## Options

| Option | Bytes a row | Verdict |
|---|---|---|
| Bloom filter of whole tokens for each page | About 2.4 (estimate) | Most patterns begin and end inside a token, so it excludes nothing for them. |
| The cache's index, a code for each row and position | About 2 (estimate) | Serves numbers too, but only for URL-like text, and takes 280 ns a row to build. Not built. |
| Sampled 8-grams | About 3.3 (estimate) | Finds ids, but takes the reference table over 35 bytes a row. |
| **Signatures of 4-grams for each 4,096 rows, stored by bit** | 0.52 | Chosen. A search reads at most 24 groups of a few KB from a file. |

## Measurements

One file of 992,479 reference rows, one thread's CPU time, a busy machine; without and with the index alternately, the last three pairs.

| ns a row | Without | With | Rows read |
|---|---|---|---|
| Sorting and writing the file | 1,207; 1,190; 1,127 | 1,414; 1,421; 1,519 | |
| `url LIKE '%checkout%'`, no match | 81; 64; 88 | 4.0; 3.7; 2.2 | 0% |
| `'%/p/1999?%'` | 88; 57; 96 | 80; 81; 66 | 56% |
| `'%item=7654321&%'` | 90; 75; 93 | 68; 67; 67 | 78% |
| `'%item=12%'` | 105; 67; 89 | 88; 95; 81 | 100% |

The file grows from 37.42 to 37.94 bytes a row. **The benchmarks' patterns are like the last and gain nothing**: they match in every page, so no index of pages can help them.

Written at levels 2 and 3, the index would add 460 ns to the 6,500 of a record. It is therefore written only at level 3; the newest day is usually cached.
The cached path does not use it, and the choice of path does not count it.
