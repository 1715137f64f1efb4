package io.loglake.engine.function;

import io.loglake.core.table.RowIds;
import io.loglake.core.type.DataType;

/** Internal functions that compute the derived columns of {@link RowIds}. Neither returns NULL. */
public final class RowIdFunctions {
  /** A function of the table's time column. */
  public static final String TIME = "row_id_time";

  /** A function of the table's bucket key. */
  public static final String BUCKET = "row_id_bucket";

  private RowIdFunctions() {}

  static void register(ScalarRegistry registry) {
    registry.addGeneric(
        TIME,
        ScalarRegistry.acceptAnyTypes(1, 1, DataType.BIGINT),
        _ -> (arguments, rowCount) -> RowIds.computeTimes(arguments.getFirst(), rowCount));
    registry.addGeneric(
        BUCKET,
        ScalarRegistry.acceptAnyTypes(1, 1, DataType.BIGINT),
        _ -> (arguments, rowCount) -> RowIds.computeBuckets(arguments.getFirst(), rowCount));
  }
}
