package io.loglake.catalog.state;

import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.TypeKind;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The rules of the versions that logged a {@link Command.TableCommand} outside a batch. Their logs
 * hold refused commands too, and a replay must refuse those again.
 */
final class UnbatchedCommands {
  private static final Set<String> OPTION_KEYS =
      Set.of(
          "time_column",
          "partition_by",
          "bucket_by",
          "kafka_topic",
          "kafka_partitions",
          "format",
          "retention",
          "epoch_unit");
  private static final Pattern RETENTION = Pattern.compile("none|[\\s\\d.]+(ms|s|m|min|h|d)\\s*");

  private UnbatchedCommands() {}

  /** Throws if {@code command} has an option, a unit or a type that those versions refused. */
  static void validateOptions(Command.TableCommand command) {
    if (command instanceof Command.AlterColumnType alter
        && alter.columnType().kind() != TypeKind.TIMESTAMP) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "The version of the query node cannot widen a column: type=" + alter.columnType());
    }
    Map<String, String> options =
        switch (command) {
          case Command.CreateTable create -> create.options();
          case Command.SetTableOptions set -> set.options();
          default -> Map.of();
        };
    String retention = options.getOrDefault(TableOptions.RETENTION, "none");
    if (!OPTION_KEYS.containsAll(options.keySet())
        || !options.getOrDefault(TableOptions.FORMAT, "json").equalsIgnoreCase("json")
        || !RETENTION.matcher(retention.toLowerCase(Locale.ROOT)).matches()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "A table option is invalid in the version of the query node: options=" + options);
    }
  }
}
