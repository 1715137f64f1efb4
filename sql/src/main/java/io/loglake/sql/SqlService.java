package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.LdapSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.sql.binder.ViewDefinition;
import io.loglake.sql.querylog.QueryLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
              "The number of finished queries that system.queries keeps on each query node.")
          .requireRange("0", "2147483647");
  public static final List<Setting<?>> SETTINGS =
      List.of(STATEMENT_TIMEOUT, QUERY_HISTORY_SIZE, QueryLog.RETENTION);

  /** A start-up parameter that the listener sets, in place of any that the client sends. */
  public static final String CLIENT_ADDRESS = "client_addr";

  /** How long an idle session may hold partly read results and a snapshot. */
  private static final Duration IDLE_RESOURCE_TIMEOUT = Duration.ofMinutes(5);

  private final Catalog catalog;
  private final PlanExecutor executor;
  private final ObjectStore objectStore;
  private final Duration statementTimeout;
  private final Duration idleResourceTimeout;
  private final QueryRegistry queries;
  private final UserDirectory users;

  private final SystemTables systemTables;
  private final DefinitionExecutor definitions;

  private final ClusterSessions sessions;
  private final TemporaryTables temporaryTables;

  /** For plans that run on the coordinator alone. A node replaces it with its pool. */
  private volatile MemoryPool memory =
      new MemoryPool(Runtime.getRuntime().maxMemory() / 8, Long.MAX_VALUE);

  private volatile @Nullable IngestControl ingest;
  private volatile @Nullable WriteCommitter writeCommitter;

  public SqlService(
      Catalog catalog, PlanExecutor executor, ObjectStore objectStore, Settings settings) {
    this(catalog, executor, objectStore, settings, IDLE_RESOURCE_TIMEOUT);
  }

  SqlService(
      Catalog catalog,
      PlanExecutor executor,
      ObjectStore objectStore,
      Settings settings,
      Duration idleResourceTimeout) {
    this.idleResourceTimeout = idleResourceTimeout;
    this.catalog = catalog;
    this.executor = executor;
    this.objectStore = objectStore;
    statementTimeout = settings.get(STATEMENT_TIMEOUT);
    queries = new QueryRegistry(settings.get(QUERY_HISTORY_SIZE));
    sessions = new ClusterSessions(catalog, queries, settings.get(QUERY_HISTORY_SIZE));
    users = new UserDirectory(catalog, LdapSettings.isEnabled(settings));
    temporaryTables = new TemporaryTables(catalog);
    systemTables = new SystemTables(catalog, objectStore, sessions, this::getIngest);
    definitions = new DefinitionExecutor(this, () -> Optional.ofNullable(ingest), this::getIngest);
  }

  /**
   * Enables source topics, {@code system.ingest_partitions} and {@code ALTER TABLE ... RESUME
   * INGEST}.
   */
  public void attachIngest(IngestControl control) {
    ingest = control;
  }

  /** Until this call, {@code system.query_log} is empty. */
  public void attachQueryLog(QueryLog log) {
    queries.setQueryLog(log);
  }

  /** Enables the statements that add or remove rows. */
  public void attachWriteCommitter(WriteCommitter committer) {
    writeCommitter = committer;
  }

  /** Shares the memory of a node, and makes the sessions of the other nodes visible. */
  public void attachNode(String nodeId, MemoryPool nodeMemory, RpcServer server, RpcClient rpc) {
    setMemory(nodeMemory);
    sessions.connectNodes(nodeId, server, rpc);
    temporaryTables.setNodeId(nodeId);
  }

  /**
   * Drops the temporary tables of ended sessions and of failed nodes. Call it every few seconds.
   */
  public void dropAbandonedTemporaryTables() {
    temporaryTables.dropAbandonedTables(System.nanoTime());
  }

  /**
   * Loads and compiles the parser and the planner, so that the first statements are fast. Blocks
   * for about a second.
   */
  public void warmUp() {
    new PlannerWarmUp().startWarmUp();
  }

  /** Opens a session without a login, for the user that is now called {@code userName}. */
  public SqlSession openSession(String userName, Map<String, String> startupParameters) {
    return openSession(users.getLatestIdentity(userName), startupParameters);
  }

  /** Opens a session for an authenticated user, with the parameters of the start-up message. */
  public SqlSession openSession(UserIdentity user, Map<String, String> startupParameters) {
    return new ClientSession(
        this,
        user,
        new SessionParameters(
            user.name(),
            users.getLocalAccount(user).isAdmin(),
            statementTimeout,
            startupParameters));
  }

  /**
   * Returns a user's privileges in the catalog's local replica, or throws INVALID_AUTHORIZATION.
   */
  public Privileges getLocalPrivileges(UserIdentity user) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return Privileges.readPrivileges(CatalogReader.of(snapshot), user);
    }
  }

  /** Returns the views of the catalog's local replica. */
  public List<ViewDefinition> listViews() {
    return ViewDirectory.listViews(catalog::getProperties);
  }

  Catalog getCatalog() {
    return catalog;
  }

  ObjectStore getObjectStore() {
    return objectStore;
  }

  Duration getIdleResourceTimeout() {
    return idleResourceTimeout;
  }

  PlanExecutor getExecutor() {
    return executor;
  }

  QueryRegistry getQueries() {
    return queries;
  }

  TemporaryTables getTemporaryTables() {
    return temporaryTables;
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

  WriteCommitter getWriteCommitter() {
    return Objects.requireNonNull(writeCommitter, "writeCommitter");
  }

  void setMemory(MemoryPool memory) {
    this.memory = memory;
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
