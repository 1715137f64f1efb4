/**
 * Maps the rows of a segment to dense group ids, a {@link io.loglake.scan.group.RangeBatch} at a
 * time.
 *
 * <p>{@link io.loglake.scan.group.Grouping} is the entry point, and has one dimension per GROUP BY
 * expression. A dimension gives each range an id: a dictionary code or a small integer itself, or
 * else what an {@code IdCache} has for a code, a time bin or a key ordinal. Only a miss evaluates
 * the expression and hashes the value. {@code IdTuples} numbers the combinations of ids.
 */
package io.loglake.scan.group;
