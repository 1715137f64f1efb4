package io.loglake.bench.load;

import io.loglake.bench.common.Part;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.sql.SQLException;
import java.util.Map;
import java.util.OptionalLong;

/** The scans of a benchmark. Ingest and lookups are the same in all. */
public interface Traffic {
  /** Adds this part's scan clients to {@code load}, and returns the number to report. */
  int addClients(QueryLoad load, LoadOptions options, Part part);

  /** Adds this benchmark's phases to {@code schedule}. */
  Schedule extendSchedule(Schedule schedule);

  /** Returns the largest factor by which an event multiplies the ingest rate. */
  default double getMaxIngestFactor() {
    return 1;
  }

  /** Returns the share of {@code --samples} of each class. */
  Map<QueryClass, Double> getSampleShares();

  /**
   * Returns the starting rows that a snapshot lacks or, if there is none, those that any may lack.
   */
  default MissingRows fetchMissingRows(SqlClient client, OptionalLong snapshotId)
      throws SQLException {
    return MissingRows.NONE;
  }
}
