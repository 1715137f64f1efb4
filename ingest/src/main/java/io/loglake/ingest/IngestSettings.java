package io.loglake.ingest;

import io.loglake.core.config.Setting;
import io.loglake.core.config.SingleStartOverride;
import io.loglake.ingest.registry.RegistrySettings;
import java.time.Duration;
import java.util.List;

/** The settings of the writer role, the bundled Kafka role and Kafka clients. */
public final class IngestSettings {
  public static final Setting<String> BOOTSTRAP_SERVERS =
      Setting.ofString(
          "kafka.bootstrap_servers",
          "",
          "`host:port` list of your own Kafka cluster. Empty: the nodes with the `kafka` role.");
  public static final Setting<String> USERNAME =
      Setting.ofString("kafka.username", "loglake", "SASL user name of Kafka connections.");
  public static final Setting<String> PASSWORD =
      Setting.ofString(
          "kafka.password",
          "",
          "SASL password of Kafka connections. Empty: no SASL, which the `kafka` role accepts on loopback only.");
  public static final Setting<String> PRODUCER_PASSWORD =
      Setting.ofString(
          "kafka.producer_password",
          "",
          "SASL password of the bundled Kafka's user `producer`, which can only write records. Empty: no such user.");
  public static final Setting<String> SASL_MECHANISM =
      Setting.ofString(
          "kafka.sasl_mechanism",
          "SCRAM-SHA-256",
          "`SCRAM-SHA-256`, `SCRAM-SHA-512` or `PLAIN`, for your own Kafka cluster.");
  public static final Setting<Boolean> TLS =
      Setting.ofBoolean(
          "kafka.tls",
          "false",
          "Use TLS to your own Kafka cluster. The `kafka` role follows `tls.certificate_file`.");
  public static final Setting<String> TLS_CA_FILE =
      Setting.ofString(
          "kafka.tls_ca_file",
          "",
          "PEM certificates trusted for your own Kafka cluster. Empty: those of the JDK.");
  public static final Setting<String> CLIENT_PROPERTIES_FILE =
      Setting.ofString(
          "kafka.client_properties_file",
          "",
          "File of further Kafka client properties, such as those for mutual TLS or OAuth.");
  public static final Setting<Integer> PORT =
      Setting.ofPort("kafka.port", "9092", "Port of the bundled Kafka broker.");
  public static final Setting<Integer> CONTROLLER_PORT =
      Setting.ofPort("kafka.controller_port", "9093", "Port of the bundled Kafka controller.");
  public static final Setting<Integer> CONTROLLER_COUNT =
      Setting.ofInteger(
          "kafka.controller_count",
          "3",
          "Number of `kafka` nodes, 1 or 3, that are also controllers. A new cluster waits for that many nodes.");
  public static final Setting<Duration> CONTROLLER_ZONE_TIMEOUT =
      Setting.ofDuration(
              "kafka.controller_zone_timeout",
              "10m",
              "Time for which a new cluster waits for `kafka` nodes of other zones before one `node.zone` gets a second controller.")
          .requireRange("0s", "36500d");
  public static final Setting<Boolean> ACCEPT_DATA_LOSS =
      SingleStartOverride.createSetting(
          "kafka.accept_data_loss",
          "For one start only: start a `kafka` node with an emptied, rolled-back or unverified disk without waiting for the others, or truncate its corrupt metadata log. Only for when those are gone for good, or have no intact copy.");
  public static final Setting<Duration> TRIM_DELAY =
      Setting.ofDuration(
              "kafka.trim_delay",
              "2m",
              "Time for which records stay in a topic that LogLake created after a catalog backup covers them.")
          .requireRange("0s", "36500d");
  public static final Setting<Duration> CHECKPOINT_INTERVAL =
      Setting.ofDuration(
              "writer.checkpoint_interval",
              "10s",
              "Longest time between two checkpoints of a table on one writer. Many quiet tables extend theirs up to five times, but not beyond 50 s.")
          .requireRange("10ms", "1d");
  public static final Setting<Long> CHECKPOINT_SIZE =
      Setting.ofBytes(
              "writer.checkpoint_size",
              "512MiB",
              "In-memory size of rows that triggers a checkpoint. Lowered to fit the heap.")
          .requirePositive();
  public static final Setting<Integer> SPLIT_RATE =
      Setting.ofInteger(
              "writer.split_rate",
              "10000",
              "Records a second below which a source partition is never divided among writers.")
          .requirePositive();
  public static final List<Setting<?>> SETTINGS =
      List.of(
          BOOTSTRAP_SERVERS,
          USERNAME,
          PASSWORD,
          PRODUCER_PASSWORD,
          SASL_MECHANISM,
          TLS,
          TLS_CA_FILE,
          CLIENT_PROPERTIES_FILE,
          PORT,
          CONTROLLER_PORT,
          CONTROLLER_COUNT,
          CONTROLLER_ZONE_TIMEOUT,
          ACCEPT_DATA_LOSS,
          TRIM_DELAY,
          RegistrySettings.URL,
          RegistrySettings.USERNAME,
          RegistrySettings.PASSWORD,
          RegistrySettings.TLS_CA_FILE,
          CHECKPOINT_INTERVAL,
          CHECKPOINT_SIZE,
          SPLIT_RATE);

  private IngestSettings() {}
}
