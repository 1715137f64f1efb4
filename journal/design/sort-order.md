# Sort order: bucket key first

**Problem.** A file can sort by (partition value, bucket, key, time) or by (bucket, key, time). The first
lets a funnel read only its event types. The second keeps a user's rows, and so a session's, together.

**What was known.** Throw-away kernels on 100 million rows, written before this repository, gave a tie:
five queries cost 0.55 s type-first and 0.63 s key-first with one time slice, and 0.76 s and 0.68 s with six.
Type-first won funnels by up to 2x. Key-first won top-20 campaign lists by 1.6 to 1.9x and was 8 to 11% smaller.

**Choice.** Key-first on disk, because the costs of the two orders are not equally easy to undo:

- A cache can rebuild the type-first benefit from key-first data, as masks or projections per predicate. It cannot
  cheaply rebuild session runs from type-first data.
- A node's slice of a fresh file is one contiguous row range, not one per partition value (500 here).
- A lookup reads one range per file, not 500.

The price: a cold query for one rare partition value needs a [secondary index](secondary-indexes.md).
The measurements of the built system are in the entries on file layout and on scan kernels.
