package io.loglake.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.core.type.DataType;
import java.util.List;

/**
 * A stored column. Files resolve columns by {@code fieldId}, which is never reused in a table.
 *
 */
public record Column(
    int fieldId,
    String name,
    DataType type,
    boolean nullable,
  private static final String ARRIVAL_TIME_NAME = "_arrival_time";

  public static final Column SOURCE_PARTITION =
      new Column(1, "_source_partition", DataType.INTEGER, false);
  public static final Column SOURCE_OFFSET =
      new Column(2, "_source_offset", DataType.BIGINT, false);
  public static final Column ARRIVAL_TIME =
      new Column(3, ARRIVAL_TIME_NAME, DataType.TIMESTAMPTZ, false);

  /** The columns that every table has and {@code SELECT *} omits. */
  public static final List<Column> HIDDEN_COLUMNS =
      List.of(SOURCE_PARTITION, SOURCE_OFFSET, ARRIVAL_TIME);

  public static final int FIRST_USER_FIELD_ID = 10;

  /** User field ids advance by this step; a map's key and value take the two ids after its own. */
  public static final int FIELD_ID_STEP = 3;

  /** Definitions written before TIMESTAMPTZ existed give the arrival time the type TIMESTAMP. */
  public Column {
    if (name.equals(ARRIVAL_TIME_NAME)) {
      type = DataType.TIMESTAMPTZ;
    }
  }

  public Column(int fieldId, String name, DataType type, boolean nullable) {
  }

  public boolean isHidden() {
    return fieldId < FIRST_USER_FIELD_ID;
  }
}
