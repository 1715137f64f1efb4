# Wide text

## Problem

A URL column took 65 bytes a row in the cache and was prefetched after three queries. A node of the main job has about 30 bytes a row, so the URLs evicted the
other columns and ordinary scans went from 0.2 to 7 s. Even in memory, `LIKE '%x%'` was no faster than the peers' 25 to 35 ns a row.

## Options

Single runs on a busy machine, with patterns drawn from the rows. Commit 82cbafd has the prototypes of the symbol table and the trigrams (`TextSearchPrototypes`, 300,000 rows);
the rest is `FilterBenchmark PROFILE 3000000 like`. Three figures are for `reference`, `no-sessions` and `visitors`.

| Design | Cache bytes a row | ns a row |
|---|---|---|
| Raw text, SIMD search | 65 | 28, 18, 24 |
| Stream Parquet pages (`cache.memory_size=20MiB scan.adaptive_indexes=false`) | 0 | 235 (`reference`) |
| 255 symbols as in FSST, searched by an automaton without decoding | 14, 12, 11 | 23, 14, 20 |
| Trigram signature per 64 rows | 8, and the text | Keeps 55 to 65% of the rows where 1 to 3% match |
| A dictionary per token position | About 2 (`reference`, calculated) | 1.2, 2.1, 2.9 |

The automaton is bound by the latency of one table lookup per code; interleaving rows might give three times more, which was not tried. Signatures fail because a pattern that
matches 3% of the rows matches in most groups of 64. The token index wins because URLs repeat in each part though not as a whole, and because a signature per position
shows which parts a pattern cannot touch. Its roofline is one bitmap lookup a row, 0.25 to 0.5 ns; the rest is the dictionaries of these small segments and the bitmaps.

Admission first ignored the size of the block, so a small cache loaded the column for every query and evicted it at once. A column's first load still precedes the
measurement of its width.

## Decision

The token index serves `LIKE`, the value index equality, and derived columns recurring functions. Raw text stays for what is left, in spare memory only, and otherwise streams.
A compressed column would be one more format to build for 12 bytes a row that the main job does not have.

| `bench peers`, 30 million rows, core-ms | Before | After | Best peer |
|---|---|---|---|
| `campaign_url_like`: `reference`, `no-sessions`, `visitors` | 375, 781, 916 | 78, 120, 128 | 791, 733, 1,060 |
| The same on `reference` with `cache.memory_size=860MiB`, `cache.disk_size=1430MiB` | | 64 | 791 |
| `funnel_url_step` | 413, 922, 928 | 103, 287, 193 | 1,420, 2,580, 3,930 |

These include the other changes to the kernels. Free text has no delimiter and gets no index. A space as a delimiter was rejected by estimate: a word may be at any
position, so a search would read every one.
