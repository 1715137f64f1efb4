# Dictionaries and key ordinals

## Problem

Dictionaries had 16-bit codes on the heap. A column with 65,536 values lost its codes for good, since the manifest stored the "full" flag too.
On the `visitors` profile, campaigns, SKUs and visit ids were cached as plain text, and key ordinals were charged 128 heap bytes a key.

## Design

One native hash table (`ValueTable`) serves both. A slot is 4 bytes: the code, with hash bits in the rest. It resizes by copying under a write lock, and
every reader takes the read lock once per batch, so freed memory gives an exception and never a stray read.

| Question | Choice | Rejected, by reasoning and without a prototype |
|---|---|---|
| How do expired values leave? | Replace the dictionary. A codec is the key of its blocks, indexes are keyed by generation, and a scan leases one generation. | Reusing codes breaks running scans and cached predicate results. Replacing the table's whole cache is a cold start. A dictionary per segment makes every group-by translate codes. |
| How is "expired" measured? | Each block's header has a bitmap of every 256th code that it holds. | Reading the blocks misses those on disk. A bit per range of codes stays set if one value in it persists. |
| When is memory freed? | When the last lease closes | A `Cleaner` waits for an old-generation collection while the memory counts against the limit. |
| Which text is too unique? | Over 12 dictionary bytes a row, unless short values repeat as the birthday bound predicts for 8 million | The share of distinct values alone: the first 65,536 uniform draws from a million are 97% distinct. |
| Do large integer columns get codes? | Only if they grow slowly | Offsets from a base are as narrow, and need no hashing. |

Codes are published when a segment's encoding ends, so a first segment of URLs is rolled back and leaves an empty dictionary.

## Results

[column-layout.md](column-layout.md) has the method and all figures. On `visitors`, key ordinals fell from 230 to 47-62 ns a row, and from 28 charged heap bytes a row to 7 native ones.
Campaigns fell from 12.3 to 1.7 bytes a row, dictionary included.

Integers first got slower than in the old heap table: 37 against 22 ns a row for `engagement_ms`. A direct array for values under 65,536 brought that to 25.
`campaign_id` stayed at 15 against 10 ns until each sequence of equal values was looked up once, which gave 9.

## Limits

- Replacing a dictionary drops all indexes of the table on that node, because index keys do not tell which codes they hold. A cached column of unique values causes this once a day.
- A dictionary with over 8 MiB of values is not in the manifest, so its column is loaded again after a restart.
- Covering indexes take filter columns of up to 2 million codes. Their groups, and run indexes, keep 16 bits.
