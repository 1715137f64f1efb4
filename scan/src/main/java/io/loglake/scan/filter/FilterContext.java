package io.loglake.scan.filter;

import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.shard.TableCache;
import io.loglake.engine.memory.QueryContext;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What the conditions of one scan task share.
 *
 * @param isFrequent records a use of an index, and tells whether it recurs enough to be built
 * @param suspendIndexing records a use that the index would not have served
 */
public record FilterContext(
    TableCache table,
    DictionaryLease dictionaries,
    QueryContext query,
    DictionaryMatches dictionaryMatches,
    Predicate<BlockName> isFrequent,
    Consumer<BlockName> suspendIndexing) {}
