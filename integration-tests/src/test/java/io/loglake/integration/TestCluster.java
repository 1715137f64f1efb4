package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import io.loglake.server.local.PortRange;
import io.loglake.server.local.SqlConnections;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A multi-process cluster on free ports. Tests that only use a cluster call {@link #getShared};
 * tests that stop nodes or need other settings call {@link #start}. Logs stay in {@code
 * target/clusters}.
 */
public final class TestCluster implements AutoCloseable {
  /**
   * Three catalog and blob nodes, two writers and query nodes, and Kafka, in 12 GiB, with fast
   * commits.
   */
  public static final ClusterOptions FULL =
      ClusterOptions.DEFAULTS
          .withResources(Math.min(8, Runtime.getRuntime().availableProcessors()), 12L << 30)
          .withSetting("writer.checkpoint_interval", "500ms")
          .withSetting("log.format", "text");

  /** One node of each role, in 6 GiB. */
  public static final ClusterOptions SMALL =
      FULL.withSingleNodes()
          .withResources(Math.min(4, Runtime.getRuntime().availableProcessors()), 6L << 30);

  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static TestCluster shared;

  private final PortRange ports = PortRange.reserve();
  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::deleteCluster);

  private TestCluster(LaunchCustomizer customizer) throws IOException {
    cluster =
        new LocalCluster(
            Files.createTempDirectory(
                Files.createDirectories(Path.of("target", "clusters")), "cluster-"),
            customizer);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Returns the current test class's cluster: {@link #SMALL} with two query nodes. Do not close it
   * or stop its nodes.
   */
  public static synchronized TestCluster getShared() {
    if (shared == null) {
      shared = start(SMALL.withNodeCount(Role.QUERY, 2).withResources(SMALL.coreCount(), 8L << 30));
    }
    return shared;
  }

  static synchronized void closeShared() {
    try (TestCluster _ = shared) {
      shared = null;
    }
  }

  public static TestCluster start(ClusterOptions options) {
    return start(options, LaunchCustomizer.NONE);
  }

  public static TestCluster start(ClusterOptions options, LaunchCustomizer customizer) {
    try {
      TestCluster started = new TestCluster(customizer);
      System.out.println("Starting a cluster in " + started.getDirectory());
      started.cluster.start(options.withBasePort(started.ports.getBasePort()));
      return started;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public LocalCluster getLocalCluster() {
    return cluster;
  }

  public Path getDirectory() {
    return cluster.getDirectory();
  }

  public ClusterStatus getStatus() {
    return cluster.getStatus();
  }

  /** Returns the URL, with the administrator's password, of a query node that is up. */
  public String getSqlUrl() {
    return getStatus().getLiveSqlUrl();
  }

  public String getAdminPassword() {
    return cluster.getSettings().get(ServerSettings.ADMIN_PASSWORD);
  }

  public Connection connect() throws SQLException {
    return SqlConnections.connect(getSqlUrl());
  }

  /** Connects to the catalog and the object store, as a tool does. */
  public ClusterConnection connectAsTool() {
    return ClusterConnection.open(cluster.getSettings());
  }

  public void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns each row as its text values joined by {@code |}, with {@code null} for NULL. */
  public List<String> queryRows(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  /** Reads and closes {@code result}, in the form of {@link #queryRows}. */
  public static List<String> readRows(ResultSet result) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(String.join("|", values));
      }
      return rows;
    }
  }

  /**
   * Waits until {@code table} has at least {@code expectedCount} rows, and asserts that it has no
   * more.
   */
  public void waitForRowCount(String table, long expectedCount) {
    long rowCount =
        await("rows of " + table)
            .atMost(TIMEOUT)
            .pollInterval(Duration.ofMillis(250))
            .until(
                () -> Long.parseLong(queryRows("SELECT count(*) FROM " + table).getFirst()),
                count -> count >= expectedCount);
    assertThat(rowCount).isEqualTo(expectedCount);
  }

  public KafkaProducer<String, String> createProducer() {
    return createProducer(Map.of());
  }

  public KafkaProducer<String, String> createProducer(Map<String, Object> extraProperties) {
    return createProducer(extraProperties, new StringSerializer());
  }

  public <T> KafkaProducer<String, T> createProducer(
      Map<String, Object> extraProperties, Serializer<T> valueSerializer) {
    try (ClusterConnection connection = connectAsTool()) {
      Map<String, Object> properties = new HashMap<>();
      new SourceTopics(connection.getSettings(), connection.getCatalog())
          .createClientProperties()
          .forEach((key, value) -> properties.put(key.toString(), value));
      properties.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 * 1024);
      properties.putAll(extraProperties);
      return new KafkaProducer<>(properties, new StringSerializer(), valueSerializer);
    }
  }

  /** Sends {@code values} to {@code topic} and waits for the acknowledgements. */
  public void produce(String topic, List<String> values) {
    try (KafkaProducer<String, String> producer = createProducer()) {
      values.stream()
          .map(value -> producer.send(new ProducerRecord<>(topic, value)))
          .toList()
          .forEach(Futures::await);
    }
  }

  /** Kills the nodes and deletes their data. */
  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    deleteCluster();
  }

  private void deleteCluster() {
    try (ports) {
      if (cluster.exists()) {
        cluster.killAllNodes();
      }
      MoreFiles.deleteRecursively(
          Files.createDirectories(getDirectory().resolve("data")),
          RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
