package io.loglake.catalog.state;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The limit on the total size of the columns of all tables, which every node holds in memory. The
 * sender of a change checks it, so it does not affect the replay of the log.
 */
final class TableDefinitionLimit {
  private static final long MAX_LENGTH = 64 << 20;

  /** The heap of a column or a former name, without its characters. */
  private static final int OVERHEAD_LENGTH = 128;

  private TableDefinitionLimit() {}

  /**
   * Throws {@code PROGRAM_LIMIT_EXCEEDED} if {@code updates} would grow the definitions of {@code
   * snapshot} past the limit. Updates that add nothing to the total pass even above it.
   */
  static void checkUpdates(SnapshotState snapshot, List<TableUpdate> updates) {
    Map<Long, Long> growthByTableId = new HashMap<>();
    for (TableUpdate update : updates) {
      TableState table = snapshot.tables().get(update.tableId());
      growthByTableId.put(
          update.tableId(),
          measureTable(update.operation() == Operation.DROP ? null : update.definition())
              - measureTable(table == null ? null : table.getDefinition()));
    }
    long growth = growthByTableId.values().stream().mapToLong(Long::longValue).sum();
    if (growth <= 0) {
      return;
    }
    long totalLength =
        growth
            + snapshot.tables().values().stream()
                .mapToLong(table -> measureTable(table.getDefinition()))
                .sum();
    if (totalLength > MAX_LENGTH) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "The catalog has no room for more tables or columns: totalLength=%d, maxLength=%d"
              .formatted(totalLength, MAX_LENGTH));
    }
  }

  private static long measureTable(@Nullable TableDefinition table) {
    return table == null
        ? 0
        : table.schema().columns().stream().mapToLong(TableDefinitionLimit::measureColumn).sum();
  }

  private static long measureColumn(Column column) {
    return OVERHEAD_LENGTH
        + column.name().length()
        + Objects.requireNonNullElse(column.path(), "").length()
        + measureTexts(column.formerNames());
  }

  private static long measureTexts(Collection<String> texts) {
    long length = 0;
    for (String text : texts) {
      length += OVERHEAD_LENGTH + text.length();
    }
    return length;
  }
}
