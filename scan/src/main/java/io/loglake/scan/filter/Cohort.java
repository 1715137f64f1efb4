package io.loglake.scan.filter;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.core.table.Shard;

/** A set of bucket keys that a subquery has computed. */
@FunctionalInterface
public interface Cohort {
  /** Returns the filter for {@code shard}, whose keys have {@code ordinals}. */
  CohortFilter createFilter(Shard shard, KeyOrdinals ordinals);
}
