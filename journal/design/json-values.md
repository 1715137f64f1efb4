# JSON values beside maps

**Problem.** There were two models. One held JSON as a map with a declared type, and refused every value that a map would change. The
other, of 451359f, holds JSON as text with a type domain.

**Decision.** The domain replaces the declared type; twelve tested statements that were refused now equal PostgreSQL. `real`, `smallint`
and `char` stay declared types, and pass through views, recursive queries and `max_by`. In 451359f a cast of a map to `jsonb` returned the
map, whose text and key order differ. It is a real conversion now; `->` and `->>` skip it.

**Numbers in maps (W3).** A map stores `1` and `"1"` alike, so `m @> '{"n": 1}'` found no row.

| Option | Why not |
|---|---|
| Read text that looks like a number as one | `{"zip": "12345"}` then fails in the same way. |
| Convert the other operand to text | `1.0` misses `1`, and `"1"` matches it. |

Neither was built. The comparison fails with `0A000` if the other operand has a value that a map would not return unchanged. `DeclaredTypes`
carries the origin through subqueries; a `CASE` or `UNION` that mixes a map's values with other JSON loses it. Nested values keep their types.

**Privilege functions.** `has_table_privilege` was first written with correlated subqueries, and eight calls exceeded the limit of 2,000
operators. Its lists of users and grants are uncorrelated now, and become constants.

The loss of the origin in `CASE` and `UNION` was later fixed; see [the independent test](resolve-before-simplify.md#independent-test).

**Grouping and recursion (TS3).** Grouping compares too, so a key with a map's origin passes the check of a comparison's operand. A map's
own values always pass it, so no flag for mixed columns is needed; the cost is one more parse of each key. JSON that `UNION` or `CASE`
converts to a map passes it too. A recursive query took its origins from the first term alone. Now the recursive term is bound again
until no column's origin changes, at most twice for each column. Marking only the result was rejected: the term compares its own rows.
`m -> 'n' -> 0` returns a scalar itself. Keeping its origin would refuse numbers in nested arrays, which are exact, so the index fails for
a scalar that spells a number or boolean. `m -> 'items' -> 0 ->> 'sku'` skips that check, since its result is NULL for any scalar.
