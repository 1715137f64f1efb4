package io.loglake.query.worker;

/**
 * The work of a worker on one table.
 *
 * @param busyNanos the time for which tasks held its cores
 * @param rowCount the estimated rows of the shards that they scanned
 */
public record TableLoad(long busyNanos, long rowCount) {
  public TableLoad addLoad(TableLoad other) {
    return new TableLoad(busyNanos + other.busyNanos, rowCount + other.rowCount);
  }
}
