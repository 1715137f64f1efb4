package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableDefinition;
import io.loglake.engine.PlanExecutor;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The SQL layer of one query node. Thread-safe. */
public final class SqlService {
  public static final List<Setting<?>> SETTINGS = List.of();

  /**
   * @param topicCreator creates the Kafka topic of a table when it is missing; called after CREATE
   *     TABLE and ALTER TABLE SET
   */
  public SqlService(
      Catalog catalog,
      PlanExecutor executor,
      ObjectStore objectStore,
      Settings settings,
      Consumer<TableDefinition> topicCreator) {}

  /** Loads and compiles the parser and the planner, so that the first statements are fast. */
  public void warmUp() {}

  /** Opens a session for an authenticated user, with the parameters of the start-up message. */
  public SqlSession openSession(String userName, Map<String, String> startupParameters) {
    throw new LogLakeException(ErrorCode.FEATURE_NOT_SUPPORTED, "SQL sessions are not implemented");
  }
}
