package io.loglake.scan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Setting;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.engine.PlanSource;
import io.loglake.engine.QueryContext;
import java.util.List;

/** Answers table scans of one query node from its cache. Thread-safe. */
public final class ScanService implements AutoCloseable {
  public static final List<Setting<?>> SETTINGS = List.of();

  public ScanService(NodeContext node, ObjectStore store) {}

  /** Returns the source of the rows of {@code shard}, for use by one thread. */
  public PlanSource createSource(TableSnapshot snapshot, Shard shard, QueryContext context) {
    throw new LogLakeException(ErrorCode.FEATURE_NOT_SUPPORTED, "Table scans are not implemented");
  }

  /** Receives every commit in order. Does not block. */
  public void applyChange(TableChange change) {}

  /** Sets the shards of one table that this node keeps warm. Does not block. */
  public void setOwnedShards(TableSnapshot latest, List<Shard> owned, List<Shard> standby) {}

  @Override
  public void close() {}
}
