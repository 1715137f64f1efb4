package io.loglake.server;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.blob.BlobDisk;
import io.loglake.blob.BlobObjectStore;
import io.loglake.blob.BlobService;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.protocol.PeriodicTasks;
import io.loglake.catalog.service.CatalogService;
import io.loglake.catalog.state.CatalogState;
import io.loglake.compaction.ClusterClock;
import io.loglake.compaction.CompactionService;
import io.loglake.compaction.PeerClocks;
import io.loglake.compaction.RowWriter;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.Release;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.LdapSettings;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.security.ScramVerifier;
import io.loglake.core.storage.ObjectStore;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.iceberg.RestCatalogHandler;
import io.loglake.iceberg.S3Credentials;
import io.loglake.iceberg.S3ReadHandler;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.produce.RecordProducer;
import io.loglake.kafka.KafkaService;
import io.loglake.query.QueryService;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.rpc.RpcServer;
import io.loglake.server.auth.Authenticator;
import io.loglake.server.auth.Credential;
import io.loglake.server.auth.LdapClient;
import io.loglake.server.auth.LdapLogins;
import io.loglake.server.auth.LdapOptions;
import io.loglake.server.auth.SessionTokens;
import io.loglake.server.config.PrivateFiles;
import io.loglake.server.config.ResourcePlan;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.http.ConsoleAssets;
import io.loglake.server.http.FreshnessMonitor;
import io.loglake.server.http.HttpAuthenticator;
import io.loglake.server.http.HttpListener;
import io.loglake.server.http.MonitoringEndpoints;
import io.loglake.server.http.QueryEndpoint;
import io.loglake.server.http.RecordsEndpoint;
import io.loglake.server.http.RunningRequests;
import io.loglake.server.http.StatusEndpoint;
import io.loglake.server.postgres.PostgresServer;
import io.loglake.server.warmup.QueryWarmUp;
import io.loglake.sql.Privileges;
import io.loglake.sql.SqlService;
import io.loglake.sql.UserAccount;
import io.loglake.sql.UserIdentity;
import io.loglake.sql.querylog.QueryLog;
import io.loglake.writer.WriterService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The services of any set of roles in one process. They share one RPC listener and one catalog
 * client.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** How long the other roles wait for Kafka, so that the first statement can use it. */
  private static final Duration KAFKA_START_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

  private final Set<Role> roles;
  private final Settings settings;
  private final String nodeId;
  private final ResourcePlan resources;
  private final Path dataDirectory;
  private final PrometheusMeterRegistry meterRegistry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Closed in reverse order of their start. */
  private final Deque<AutoCloseable> services = new ConcurrentLinkedDeque<>();

  private volatile @Nullable CatalogClient catalog;
  private volatile @Nullable CatalogService catalogMember;
  private volatile @Nullable BlobService blobService;
  private volatile @Nullable KafkaService kafka;
  private volatile boolean isServing;

  public Node(Set<Role> roles, Settings settings) {
    this.roles = Set.copyOf(roles);
    this.settings = settings;
    this.nodeId = getNodeId(settings);
    this.resources = ResourcePlan.create(this.roles, settings);
    this.dataDirectory = Path.of(settings.get(ServerSettings.DATA_DIRECTORY)).toAbsolutePath();
    ServerSettings.checkAdminPassword(settings);
    if (Set.of("0.0.0.0", "::").contains(NodeSettings.getAdvertisedHost(settings))) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The setting node.advertised_host is required when node.bind_host is a wildcard address");
    }
  }

  static String getNodeId(Settings settings) {
    String configuredId = settings.get(ServerSettings.NODE_ID);
    return configuredId.isEmpty()
        ? NodeSettings.getAdvertisedHost(settings) + "-" + settings.get(RpcOptions.PORT)
        : configuredId;
  }

  /** Starts the services and returns when they serve. Waits for the catalog as long as it takes. */
  public void start() {
    LOG.info(
        "Starting: release={}, roles={}, cores={}, memoryMiB={}, heapMiB={}, dataDirectory={}",
        Release.NUMBER,
        new TreeSet<>(roles),
        resources.coreCount(),
        resources.memoryBytes() >> 20,
        Runtime.getRuntime().maxMemory() >> 20,
        dataDirectory);
    lockDataDirectory();
    loadClusterVersion();
    registerProcessMetrics();
    NodeContext processContext =
        new NodeContext(
            nodeId,
            dataDirectory,
            settings,
            resources.coreCount(),
            Runtime.getRuntime().maxMemory(),
            0,
            Clock.systemUTC(),
            meterRegistry);
    QueryLog queryLog = new QueryLog(processContext);
    Authenticator authenticator =
        new Authenticator(
            settings.get(ServerSettings.ADMIN_PASSWORD),
            this::findStoredCredential,
            queryLog::addLoginFailure,
            LdapOptions.parse(settings).map(this::startLdapLogins).orElse(null));
    HttpAuthenticator httpAuthenticator =
        createHttpAuthenticator(authenticator, processContext.clock());
    HttpListener http = addService(new HttpListener(settings, ServerSettings.HTTP_PORT));
    MonitoringEndpoints.register(
        http,
        httpAuthenticator,
        this::isRestrictedUser,
        this::isReady,
        this::needsCatalogRestore,
        this::findWaitReason,
        meterRegistry);
    NettyRpcServer rpcServer =
        addService(
            new NettyRpcServer(
                ClusterConnection.createRpcOptions(processContext),
                settings.get(NodeSettings.BIND_HOST),
                settings.get(RpcOptions.PORT),
                NodeSettings.getAdvertisedHost(settings)));
    BlobDisk blobDisk = roles.contains(Role.BLOB) ? BlobDisk.open(createContext(Role.BLOB)) : null;
    NodeInfo self = createNodeInfo(rpcServer.getAddress(), blobDisk);
    ClusterConnection connection = new ClusterConnection(processContext, self);
    CatalogClient catalogClient = connection.getCatalog();
    catalog = catalogClient;
    catalogClient.startRelay(rpcServer);
    RpcClient rpcClient = connection.getRpcClient();
    ObjectStore objectStore = connection.getObjectStore();
    addService(connection);
    if (roles.contains(Role.CATALOG)) {
      new StoreCheck(connection).checkMember(rpcServer, dataDirectory);
      ClusterClock clock =
          startClusterClock(processContext.clock(), connection, rpcServer.getAddress());
      catalogMember =
          addService(
              CatalogService.start(
                  createContext(Role.CATALOG, clock.withZone(ZoneOffset.UTC)),
                  rpcServer,
                  rpcClient,
                  objectStore,
                  clock::isBehindLastCommit));
    }
    BlobService blob =
        blobDisk == null
            ? null
            : addService(
                BlobService.start(
                    createContext(Role.BLOB),
                    blobDisk,
                    new BlobDiskCatalog(catalogClient),
                    catalogClient,
                    rpcServer,
                    rpcClient));
    blobService = blob;
    if (blob != null && objectStore instanceof BlobObjectStore blobStore) {
      blobStore.attachLocalService(blob);
    }
    queryLog.registerHandlers(rpcServer);
    PeerClocks.registerHandler(rpcServer, processContext.clock());
    Decommissioner.registerHandlers(rpcServer, () -> blob == null ? 0 : blob.getObjectCount());
    // Closed before the two services above, so that the other nodes learn at once that this one is
    // down.
    addService(catalogClient::close);
    NodeRegistration registration = new NodeRegistration(connection, self);
    registration.waitUntilRegistered();
    if (roles.contains(Role.CATALOG)) {
      new StoreCheck(connection).saveLastStore(dataDirectory);
    } else if (roles.contains(Role.WRITER) || roles.contains(Role.QUERY)) {
      new StoreCheck(connection).awaitConfirmation(ChronoUnit.FOREVER.getDuration());
    }
    if (blobDisk != null) {
      blobDisk.findPreviousNodeId().ifPresent(registration::removePreviousId);
    }
    if (roles.contains(Role.KAFKA)) {
      kafka =
          addService(
              KafkaService.start(createContext(Role.KAFKA), catalogClient, rpcServer, rpcClient));
      kafka.waitUntilStarted(KAFKA_START_TIMEOUT);
    }
    if (roles.contains(Role.WRITER)) {
      startWriter(connection, rpcServer);
    }
    if (roles.contains(Role.QUERY)) {
      addService(queryLog)
          .startStorage(new CatalogClusterState(catalogClient), objectStore, rpcClient);
      startQuery(connection, rpcServer, authenticator, http, httpAuthenticator, queryLog);
    }
    if (kafka != null) {
      kafka.waitUntilStarted();
    }
    isServing = true;
    LOG.info("Ready: rpcAddress={}", rpcServer.getAddress());
  }

  /** Throws if the data directory is of a newer release. */
  private void loadClusterVersion() {
    var versionFiles = new ClusterVersionFiles(dataDirectory);
    ClusterVersion.activateVersion(versionFiles.readVersion());
    ClusterVersion.setActivationListener(
        version -> {
          try {
            versionFiles.writeVersion(version);
            ClusterVersion.checkSupported(version);
          } catch (LogLakeException failure) {
            // A catalog member must neither apply a later log entry nor store its state at
            // shutdown.
            NodeProcess.haltProcess(failure);
          }
        });
  }

  private void registerProcessMetrics() {
    Gauge.builder("loglake.cluster.version", ClusterVersion::getActive).register(meterRegistry);
    List.of(
            new JvmMemoryMetrics(),
            new JvmGcMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(meterRegistry));
  }

  private void startWriter(ClusterConnection connection, RpcServer rpcServer) {
    NodeContext role = createContext(Role.WRITER);
    NodeContext ingest =
        new NodeContext(
            nodeId,
            role.dataDirectory(),
            settings,
            role.coreCount(),
            role.heapBytes() * 6 / 10,
            role.offHeapBytes(),
            role.clock(),
            meterRegistry);
    NodeContext compaction =
        new NodeContext(
            nodeId,
            createDirectory("compaction"),
            settings,
            role.coreCount(),
            role.heapBytes() * 4 / 10,
            0,
            role.clock(),
            meterRegistry);
    addService(
        CompactionService.start(
            compaction,
            connection.getCatalog(),
            connection.getObjectStore(),
            rpcServer,
            connection.getRpcClient()));
    addService(
        WriterService.start(
            ingest,
            connection.getCatalog(),
            connection.getObjectStore(),
            rpcServer,
            connection.getRpcClient()));
  }

  private LdapLogins startLdapLogins(LdapOptions options) {
    LdapLogins logins =
        new LdapLogins(addService(new LdapClient(options)), this::getConnectedCatalog);
    addService(new PeriodicTasks())
        .startTask(
            "ldap-recheck", settings.get(LdapSettings.RECHECK_INTERVAL), logins::recheckLogins);
    return logins;
  }

  private HttpAuthenticator createHttpAuthenticator(
      Authenticator authenticator, InstantSource clock) {
    return new HttpAuthenticator(
        authenticator,
        new SessionTokens(
            authenticator,
            settings.get(NodeSettings.CLUSTER_SECRET),
            settings.get(ServerSettings.ADMIN_PASSWORD),
            clock));
  }

  private void startQuery(
      ClusterConnection connection,
      RpcServer rpcServer,
      Authenticator authenticator,
      HttpListener http,
      HttpAuthenticator httpAuthenticator,
      QueryLog queryLog) {
    NodeContext context = createContext(Role.QUERY);
    QueryService executor =
        addService(
            QueryService.start(
                context,
                connection.getCatalog(),
                connection.getObjectStore(),
                rpcServer,
                connection.getRpcClient()));
    SourceTopics topics = addService(new SourceTopics(settings, connection.getCatalog()));
    SqlService sql =
        new SqlService(
            connection.getCatalog(),
            new MeteredPlanExecutor(executor, meterRegistry),
            connection.getObjectStore(),
            settings);

    sql.attachQueryLog(queryLog);
    sql.attachIngest(
        new SqlIngestControl(connection.getCatalog(), topics, connection.getObjectStore()));
    sql.attachWriteCommitter(
        new RowWriter(
                connection.getCatalog(), connection.getObjectStore(), connection.getRpcClient())
            ::commitWrites);
    MemoryPool memory = executor.getMemoryPool();
    sql.attachNode(nodeId, memory, rpcServer, connection.getRpcClient());
    addService(new PeriodicTasks())
        .startTask(
            "temporary-table-cleanup", Duration.ofSeconds(5), sql::dropAbandonedTemporaryTables);

    Duration warmUpTimeout = settings.get(ServerSettings.WARM_UP_TIMEOUT);
    if (warmUpTimeout.isPositive()) {
      executor.runWarmUp(() -> QueryWarmUp.runWarmUp(context, warmUpTimeout));
    } else {
      sql.warmUp();
    }
    RunningRequests runningRequests = new RunningRequests();
    runningRequests.connectNodes(
        nodeId, connection.getCatalog(), rpcServer, connection.getRpcClient());
    new QueryEndpoint(
            context,
            httpAuthenticator,
            sql::openSession,
            memory,
            connection.getCatalog(),
            runningRequests)
        .register(http);
    RecordProducer producer = addService(new RecordProducer(topics));
    new RecordsEndpoint(
            context, httpAuthenticator, connection.getCatalog(), producer::sendRecords, memory)
        .register(http);
    FreshnessMonitor freshness = addService(new FreshnessMonitor(connection.getCatalog(), topics));
    freshness.start(nodeId, meterRegistry);
    new StatusEndpoint(
            context, connection.getCatalog(), connection.getObjectStore(), topics, freshness, sql)
        .register(http, httpAuthenticator);
    S3Credentials s3Credentials =
        new S3Credentials(
            settings.get(NodeSettings.CLUSTER_SECRET),
            name -> Optional.of(createKeyOwner(authenticator.getCredential(name), sql)),
            httpAuthenticator::recordFailure,
            context.clock());
    http.addCpuBoundHandler(
        RestCatalogHandler.PATH_PREFIX,
        new RestCatalogHandler(
            connection.getCatalog(),
            s3Credentials,
            exchange -> createKeyOwner(httpAuthenticator.authenticateUser(exchange), sql),
            context.clock()));
    http.addCpuBoundHandler(
        S3ReadHandler.PATH_PREFIX,
        new S3ReadHandler(connection.getCatalog(), connection.getObjectStore(), s3Credentials));
    http.addPostHandler("/v1/session", httpAuthenticator::createSession);
    http.addHandler("/", new ConsoleAssets());
    // Running HTTP queries must finish before the executor closes.
    addService(http);
    addService(new PostgresServer(context, authenticator, sql::openSession, memory));
    // Runs first, because the listeners wait for their clients.
    addService(executor::beginShutdown);
  }

  private ClusterClock startClusterClock(
      Clock localClock, ClusterConnection connection, String address) {
    Supplier<CatalogState> state =
        () ->
            catalogMember instanceof CatalogService member
                ? member.getStateMachine().getState()
                : connection.getCatalog().getState();
    return addService(
        ClusterClock.start(
            localClock,
            connection.getRpcClient(),
            address,
            () -> state.get().getNodes(),
            () -> state.get().getLatestSnapshot().getCommitMillis()));
  }

  private NodeInfo createNodeInfo(String rpcAddress, @Nullable BlobDisk blobDisk) {
    Map<String, String> attributes = new HashMap<>();
    attributes.put(NodeInfo.RELEASE_NUMBER, Release.NUMBER);
    attributes.put(NodeInfo.LATEST_CLUSTER_VERSION, Integer.toString(ClusterVersion.getLatest()));
    for (var port : List.of(ServerSettings.SQL_PORT, ServerSettings.HTTP_PORT)) {
      attributes.put(port.key(), settings.get(port).toString());
    }
    if (blobDisk != null) {
      attributes.putAll(blobDisk.getNodeAttributes());
    }
    return new NodeInfo(
        nodeId,
        roles,
        settings.get(NodeSettings.ZONE),
        rpcAddress,
        resources.coreCount(),
        NodeInfo.State.UP,
        Map.copyOf(attributes));
  }

  /** The text is public, so it names no node or path. */
  private Optional<String> findWaitReason() {
    return Optional.ofNullable(blobService)
        .flatMap(BlobService::findWaitReason)
        .map(BlobService::removeDetails)
        .or(() -> Optional.ofNullable(kafka).flatMap(KafkaService::findWaitReason))
        .or(() -> Optional.ofNullable(catalogMember).flatMap(CatalogService::findWaitReason));
  }

  private boolean needsCatalogRestore() {
    CatalogClient client = catalog;
    return client != null && client.needsRestore();
  }

  private boolean isReady() {
    CatalogClient client = catalog;
    CatalogService member = catalogMember;
    // The other members can serve the client, but a rolling restart stops one of them next.
    return isServing
        && findWaitReason().isEmpty()
        && client != null
        && client.isReady()
        && !(roles.contains(Role.QUERY) && client.isSuspended())
        && (member == null || member.hasRecovered());
  }

  private S3Credentials.KeyOwner createKeyOwner(Credential credential, SqlService sql) {
    // The lookup of credential has synchronized the local replica.
    Supplier<Privileges> privileges =
        Suppliers.memoize(() -> sql.getLocalPrivileges(credential.user()));
    return new S3Credentials.KeyOwner(
        credential.user().name(),
        computeFingerprint(credential),
        credential.getTokenLifetime(),
        () -> privileges.get().isRestricted(),
        tableId -> privileges.get().canReadTable(tableId),
        () -> privileges.get().listUsableSchemaNames());
  }

  private boolean isRestrictedUser(UserIdentity user) {
    return !user.equals(UserIdentity.ADMIN)
        && Privileges.readLatestPrivileges(getConnectedCatalog(), user).isRestricted();
  }

  private String computeFingerprint(Credential credential) {
    long userId = credential.user().userId();
    return credential.user().equals(UserIdentity.ADMIN)
        ? settings.get(ServerSettings.ADMIN_PASSWORD)
        : credential.formatPasswordState() + (userId == 0 ? "" : userId);
  }

  private Optional<UserAccount> findLatestUser(String userName) {
    return UserAccount.findLatestUser(getConnectedCatalog(), userName);
  }

  private CatalogClient getConnectedCatalog() {
    CatalogClient client = catalog;
    if (client == null) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "The node has not connected to the catalog yet");
    }
    return client;
  }

  private Optional<Credential> findStoredCredential(String userName) {
    return findLatestUser(userName)
        .flatMap(
            account ->
                account.isLdapUser()
                    ? Optional.of(new Credential(account.getIdentity(), null))
                    : ScramVerifier.parse(account.scramVerifier())
                        .map(verifier -> new Credential(account.getIdentity(), verifier)));
  }

  private NodeContext createContext(Role role) {
    return createContext(role, Clock.systemUTC());
  }

  private NodeContext createContext(Role role, Clock clock) {
    return new NodeContext(
        nodeId,
        createDirectory(role.name().toLowerCase(Locale.ROOT)),
        settings,
        resources.getCoreCount(role),
        resources.getHeapBytes(role, Runtime.getRuntime().maxMemory()),
        resources.getOffHeapBytes(role),
        clock,
        meterRegistry);
  }

  private Path createDirectory(String name) {
    Path directory = dataDirectory.resolve(name);
    try {
      PrivateFiles.createDirectory(directory);
      return directory;
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot create %s (node.data_dir): %s".formatted(directory, exception),
          exception);
    }
  }

  /** A node that was just killed holds its lock and ports until the kernel has freed its memory. */
  private void lockDataDirectory() {
    try {
      FileChannel lockFile =
          addService(
              FileChannel.open(
                  createDirectory("").resolve("node.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE));
      Instant deadline = Instant.now().plus(LOCK_TIMEOUT);
      while (lockFile.tryLock() == null) {
        if (Instant.now().isAfter(deadline)) {
          throw new LogLakeException(
              ErrorCode.INVALID_CONFIGURATION, "Another node uses node.data_dir=" + dataDirectory);
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    } catch (IOException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot lock node.data_dir=%s: %s".formatted(dataDirectory, exception),
          exception);
    }
  }

  private <T extends AutoCloseable> T addService(T service) {
    services.push(service);
    return service;
  }

  /** Reports "not ready", lets running statements finish, and stops the services. */
  @Override
  public void close() {
    boolean wasServing = isServing;
    isServing = false;
    long startNanos = System.nanoTime();
    for (AutoCloseable service = services.poll(); service != null; service = services.poll()) {
      try {
        if (service instanceof QueryService queries) {
          queries.close(Duration.ofNanos(System.nanoTime() - startNanos));
        } else {
          service.close();
        }
      } catch (Exception failure) {
        LOG.warn("Cannot close {}", service.getClass().getSimpleName(), failure);
      }
    }
    if (wasServing) {
      LOG.info("Stopped");
    }
  }
}
