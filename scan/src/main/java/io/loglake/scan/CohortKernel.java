package io.loglake.scan;

import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.CohortFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.Kernel;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Marks the ordinals of the keys that a task selects in each shard, without decoding a key. */
final class CohortKernel implements Kernel<Map<Shard, CohortFilter>> {
  private final ScanTask task;
  private final boolean isExcluded;
  private final MemoryAccount memory;
  private final Map<Shard, CohortFilter> filters = new HashMap<>();

  CohortKernel(ScanTask task, boolean isExcluded, MemoryAccount memory) {
    this.task = task;
    this.isExcluded = isExcluded;
    this.memory = memory;
  }

  @Override
  public List<Column> listColumns() {
    return task.getConditions().stream()
        .flatMap(condition -> condition.getColumns().stream())
        .distinct()
        .toList();
  }

  @Override
  public void addSplit(Split split) {
    KeyOrdinals ordinals = split.getOrdinals();
    memory.reserve(ordinals.getLimit() / Byte.SIZE);
    CohortFilter filter = new CohortFilter(ordinals, isExcluded);
    for (SegmentReader segment : split.getSegments()) {
      Selection selection = split.getFilter().selectForRowBitmap(segment);
      task.recordRows(segment, selection);
      if (!selection.isEmpty()) {
        filter.addRows(segment, selection);
      }
      segment.close();
    }
    filters.put(split.getShard(), filter);
  }

  @Override
  public Map<Shard, CohortFilter> finish() {
    return filters;
  }
}
