package io.loglake.scan;

import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.task.ReleasingStream;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds a {@link DictionaryLease} for each stream of a source, until that stream is closed. */
record LeasingSource(TableCache table, Function<DictionaryLease, PlanSource> sourceFactory)
    implements PlanSource {
  @Override
  public @Nullable BatchStream tryOpen(PlanNode node) {
    DictionaryLease dictionaries = table.leaseDictionaries();
    BatchStream rows = null;
    try {
      rows = sourceFactory.apply(dictionaries).tryOpen(node);
      return rows == null ? null : new ReleasingStream(rows, dictionaries::close);
    } finally {
      if (rows == null) {
        dictionaries.close();
      }
    }
  }
}
