package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.table.TableDefinition;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import java.util.HashMap;
import java.util.Map;

/** Keeps a table without {@code kafka_topic} from reading the topic of another table. */
final class DefaultTopics {
  private DefaultTopics() {}

  /**
   * Returns the options for a creator who is no administrator. The table has a topic only if an
   * option asks for one, and the topic's name does not depend on a name that the creator chooses.
   */
  static Map<String, String> isolateTopic(Map<String, String> options, long tableId) {
    Map<String, String> result = new HashMap<>(options);
    boolean hasKafkaOption = options.keySet().stream().anyMatch(key -> key.startsWith("kafka_"));
    String source =
        result.computeIfAbsent(TableOptions.SOURCE, _ -> hasKafkaOption ? "kafka" : "none");
    if (source.equalsIgnoreCase("kafka")) {
      result.put(TableOptions.KAFKA_TOPIC, "loglake-table-" + tableId);
    }
    return result;
  }

  /** Throws if a table outside {@code public} would share its default topic with another table. */
  static void checkUnusedTopic(DefinitionBatch batch, Command.CreateTable create) {
    if (create.relationName().isPublic()
        || create.options().containsKey(TableOptions.KAFKA_TOPIC)
        || !TableOptions.parse(create.name(), create.options()).hasTopic()) {
      return;
    }
    for (TableDefinition table : batch.listTables()) {
      if (!table.name().equals(create.name())
          && TableOptions.parse(table).kafkaTopic().equals(create.name())) {
        throw new SqlException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "table \"%s\" already reads the default topic: topic=%s"
                .formatted(table.name(), create.name()),
            0,
            "Set the table option kafka_topic, or source = 'none'.");
      }
    }
  }
}
