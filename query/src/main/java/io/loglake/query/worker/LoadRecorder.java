package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Sums the busy time of each shard between two load reports. Thread-safe. */
final class LoadRecorder {
  private final Map<Key, Long> busyNanosByShard = new ConcurrentHashMap<>();

  void recordLoad(long tableId, Shard shard, long busyNanos) {
    busyNanosByShard.merge(new Key(tableId, shard), busyNanos, Long::sum);
  }

  Protocol.LoadReport takeReport() {
    List<Protocol.ShardLoad> loads = new ArrayList<>();
    for (Key key : busyNanosByShard.keySet()) {
      loads.add(
          new Protocol.ShardLoad(
              key.tableId,
              key.shard,
              Objects.requireNonNullElse(busyNanosByShard.remove(key), 0L)));
    }
    return new Protocol.LoadReport(loads);
  }

  private record Key(long tableId, Shard shard) {}
}
