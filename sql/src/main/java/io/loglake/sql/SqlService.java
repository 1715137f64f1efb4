package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The SQL layer of one query node. Thread-safe. */
public final class SqlService {
  public static final Setting<Duration> STATEMENT_TIMEOUT =
      Setting.ofDuration(
          "sql.statement_timeout",
          "5m",
          "The default statement_timeout of a session; 0s disables it.");
  public static final Setting<Integer> QUERY_HISTORY_SIZE =
      Setting.ofInteger(
          "sql.query_history_size",
          "10000",
          "The number of finished queries that system.queries keeps on each query node.");
  public static final List<Setting<?>> SETTINGS = List.of(STATEMENT_TIMEOUT, QUERY_HISTORY_SIZE);

  private final Catalog catalog;
  private final PlanExecutor executor;
  private final Duration statementTimeout;
  private final QueryRegistry queries;
  private final UserDirectory users;
  private final SystemTables systemTables;
  private final DefinitionExecutor definitions;

  private final ClusterSessions sessions;

  /** For plans that run on the coordinator alone. A node replaces it with its pool. */
  private volatile MemoryPool memory =
      new MemoryPool(Runtime.getRuntime().maxMemory() / 8, Long.MAX_VALUE);

  private volatile @Nullable IngestControl ingest;

  public SqlService(
      Catalog catalog, PlanExecutor executor, ObjectStore objectStore, Settings settings) {
    this.catalog = catalog;
    this.executor = executor;
    statementTimeout = settings.get(STATEMENT_TIMEOUT);
    queries = new QueryRegistry(settings.get(QUERY_HISTORY_SIZE));
    sessions = new ClusterSessions(catalog, queries, settings.get(QUERY_HISTORY_SIZE));
    users = new UserDirectory(catalog);
    systemTables = new SystemTables(catalog, objectStore, sessions, users, this::getIngest);
    definitions =
  }

  /**
   * Enables source topics, {@code system.ingest_partitions} and {@code ALTER TABLE ... RESUME
   * INGEST}.
   */
  public void attachIngest(IngestControl control) {
    ingest = control;
  }

  /** Shares the memory of a node, and makes the sessions of the other nodes visible. */
  public void attachNode(String nodeId, MemoryPool nodeMemory, RpcServer server, RpcClient rpc) {
    memory = nodeMemory;
    sessions.connectNodes(nodeId, server, rpc);
  }

  /**
   * Loads and compiles the parser and the planner, so that the first statements are fast. Blocks
   * for about a second.
   */
  public void warmUp() {
    new PlannerWarmUp().startWarmUp();
  }

  /** Opens a session for an authenticated user, with the parameters of the start-up message. */
  public SqlSession openSession(String userName, Map<String, String> startupParameters) {
    return new ClientSession(
        this,
        userName,
        new SessionParameters(
            userName,
            users.findAccount(userName).filter(UserAccount::isAdmin).isPresent(),
            statementTimeout,
            startupParameters));
  }

  Catalog getCatalog() {
    return catalog;
  }

  PlanExecutor getExecutor() {
    return executor;
  }

  QueryRegistry getQueries() {
    return queries;
  }

  UserDirectory getUsers() {
    return users;
  }

  SystemTables getSystemTables() {
    return systemTables;
  }

  DefinitionExecutor getDefinitions() {
    return definitions;
  }

  MemoryPool getMemory() {
    return memory;
  }

  ClusterSessions getSessions() {
    return sessions;
  }

  private IngestControl getIngest() {
    return Optional.ofNullable(ingest)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "this node has no access to the state of ingest"));
  }
}
