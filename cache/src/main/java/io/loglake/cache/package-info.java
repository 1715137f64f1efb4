/**
 * The cache of a query node. A scan goes from {@link io.loglake.cache.SegmentCache} through {@link
 * io.loglake.cache.shard.TableCache} and {@link io.loglake.cache.shard.ShardView} to a {@link
 * io.loglake.cache.segment.SegmentReader} for each segment.
 *
 * <p>{@code shard} divides a snapshot's files into segments. On a miss, {@code segment} fetches
 * pages through {@code source}, sorts their rows with {@code order}, encodes them with {@code
 * column} and stores the result in {@code block}. docs/reference/glossary.md defines the terms.
 */
package io.loglake.cache;
