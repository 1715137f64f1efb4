package io.loglake.cache.shard;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;

/** A table of only the file sets of {@code view}, over which a scan computes a partial result. */
public record ViewSnapshot(TableDefinition definition, KeyState keyState, ShardView view)
    implements TableSnapshot {
  @Override
  public TableDefinition getDefinition() {
    return definition;
  }

  /** Throws, so that nothing is cached under the version of other contents. */
  @Override
  public long getVersion() {
    throw new UnsupportedOperationException("A snapshot of a view has no version");
  }

  @Override
  public long getErasureVersion() {
    return 0;
  }

  @Override
  public KeyState getKeyState() {
    return keyState;
  }

  @Override
  public long getRowCount() {
    return view.listFiles(_ -> true).stream().mapToLong(keyState::countLiveRows).sum();
  }

  @Override
  public List<DataFile> findFiles(BucketRange buckets, TimeRange times) {
    return view.listFiles(file -> file.buckets().overlaps(buckets) && file.times().overlaps(times));
  }

  @Override
  public List<DataFile> getRejectedFiles() {
    return List.of();
  }

  @Override
  public Map<Integer, SourcePosition> getSourcePositions() {
    return Map.of();
  }
}
