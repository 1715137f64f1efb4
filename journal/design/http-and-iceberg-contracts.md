# JSON numbers, Iceberg schema ids and restricted time travel

## JSON numbers as parameters (K7)

`SELECT $1 > $2` with `[10, 9]` was false: parameters were untyped, so both became text. `[-0.0]` lost its sign in a `BigDecimal`.

A number now has the type of the same SQL literal. Two alternatives keep `text_column = $1` working with a number, and were rejected on reading.
Retyping only what was inferred as text leaves `integer_column < $1` failing for 2.5. Preparing again without types after an error silently restores the
text comparison in `$1 > $2 AND name = $3`. So that comparison is `42883`, as with a typed driver, and the client sends a string.
An array of numbers can also be a JSON value, so it is typed only if it would become `text[]`.

That broke 25 of 60 sampled uses that e72d234 answered, such as `properties['id'] = $1`, `IN`, `= ANY`, `coalesce` and `$1::interval`, and
`text::jsonb ->> $1` became NULL. Typing one parameter at a time would prepare an `IN` list once per element. The binder now decides for each operator:
it tries the number, and after a type error its text. So `$1 > $2 AND name = $3` compares numbers first and text second. Ordering against text stays `42883`,
because `properties['price'] > $1` would put 10 before 9.

## Schema ids

Every schema had the id 0, and engines cache a schema by its id. The catalog stores no counter. One derived from the definition (columns, former names and
drops) misses `ALTER COLUMN TYPE`, and a stored one would change the replicated state for a value that only this endpoint needs. The id is therefore 30 bits of
a hash of the schema: equal on all nodes, and equal for two different schemas with a probability of 1e-9. Ids do not increase, which the specification
does not require. Snapshots name no schema, so earlier ones are still read with the current columns, by field id.

## Time travel of restricted users

A `restricted` user may not pin a snapshot in SQL, because it holds deleted rows. The Iceberg metadata listed the same snapshots. Serving only the latest
would break every scan that a checkpoint overtakes. The history and the manifests of such a user therefore start at the table's last `DELETE` or `TRUNCATE`.
Data files are not checked against a snapshot, which would need the file list on each range request. Their paths are random, so a user can name only a file
that it was allowed to read before the `DELETE`.

## The status page (V4)

`problem` came only from the partitions' states, and a partition runs normally while every record is rejected or while nothing needs the blob nodes.
It now also reports blob nodes that are down, and rejections if the latest checkpoints added no row and a rejected record arrived after the last one that did.
Either test alone is wrong: a checkpoint of transaction markers adds no row, and a producer can set an arrival time in the future.
