package io.loglake.scan.filter;

import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.segment.SegmentTable;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What the conditions of one scan task share.
 *
 * @param isFrequent records a use of an index, and tells whether it recurs enough to be built
 * @param suspendIndexing records a use that the index would not have served
 */
public record FilterContext(
    SegmentTable table,
    DictionaryLease dictionaries,
    QueryContext query,
    DictionaryMatches dictionaryMatches,
    Predicate<BlockName> isFrequent,
    Consumer<BlockName> suspendIndexing) {
  /** A background build that needs more memory stops, and queries build its index. */
  private static final long MAX_BACKGROUND_BYTES = 32 << 20;

  /** A scan, whose memory and cancellation also cover the indexes that it builds. */
  public interface Provider extends ReadContext {
    FilterContext getFilterContext();
  }

  /**
   * Returns the context in which {@code reader} builds an index, for a scan or in the background.
   */
  public static FilterContext getBuildContext(SegmentReader reader) {
    return reader.getContext() instanceof Provider scan
        ? scan.getFilterContext()
        : new FilterContext(
            reader.getTable(),
            reader.getContext().getDictionaries(),
            new SimpleQueryContext(MAX_BACKGROUND_BYTES),
            new DictionaryMatches(),
            _ -> false,
            _ -> {});
  }
}
