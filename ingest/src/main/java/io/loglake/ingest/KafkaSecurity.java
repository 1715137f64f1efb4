package io.loglake.ingest;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

/** Translates LogLake's security settings to Kafka properties. */
public final class KafkaSecurity {
  /** The only SASL mechanism of the bundled cluster. */
  public static final String BUNDLED_MECHANISM = "SCRAM-SHA-256";

  /** The user of the bundled cluster that can only produce. */
  public static final String PRODUCER_USER = "producer";

  private KafkaSecurity() {}

  /** Returns the properties of a client of the configured cluster at {@code bootstrapServers}. */
  public static Map<String, Object> createClientProperties(
      Settings settings, String bootstrapServers) {
    boolean isBundled = settings.get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty();
    boolean usesTls =
        isBundled ? NodeSettings.isTlsEnabled(settings) : settings.get(IngestSettings.TLS);
    Map<String, Object> properties = new HashMap<>();
    properties.put("bootstrap.servers", bootstrapServers);
    properties.put("enable.metrics.push", "false");
    properties.put("metric.reporters", "");
    properties.put("security.protocol", getProtocol(settings, usesTls));
    if (usesSasl(settings)) {
      String mechanism =
          isBundled ? BUNDLED_MECHANISM : settings.get(IngestSettings.SASL_MECHANISM);
      properties.put("sasl.mechanism", mechanism);
      properties.put("sasl.jaas.config", createJaasConfiguration(settings, mechanism, Map.of()));
    }
    addTrustedCertificates(
        properties,
        settings.get(isBundled ? NodeSettings.TLS_CA_FILE : IngestSettings.TLS_CA_FILE));
    String propertiesFile = settings.get(IngestSettings.CLIENT_PROPERTIES_FILE);
    if (!propertiesFile.isEmpty()) {
      try (Reader reader = Files.newBufferedReader(Path.of(propertiesFile))) {
        Properties overrides = new Properties();
        overrides.load(reader);
        overrides.forEach((key, value) -> properties.put(key.toString(), value));
      } catch (IOException exception) {
        throw new LogLakeException(
            ErrorCode.INVALID_CONFIGURATION,
            "Cannot read kafka.client_properties_file: " + exception,
            exception);
      }
    }
    return properties;
  }

  public static boolean usesSasl(Settings settings) {
    return !settings.get(IngestSettings.PASSWORD).isEmpty();
  }

  /** Returns the value of Kafka's {@code security.protocol}. */
  public static String getProtocol(Settings settings, boolean usesTls) {
    return (usesSasl(settings) ? "SASL_" : "") + (usesTls ? "SSL" : "PLAINTEXT");
  }

  public static boolean hasProducerUser(Settings settings) {
    return !settings.get(IngestSettings.PRODUCER_PASSWORD).isEmpty();
  }

  /** Returns the JAAS entry of a bundled listener: its own login, and the users that it accepts. */
  public static String createServerConfiguration(Settings settings, String mechanism) {
    Map<String, String> options = new HashMap<>();
    options.put(
        "user_" + settings.get(IngestSettings.USERNAME), settings.get(IngestSettings.PASSWORD));
    if (hasProducerUser(settings)) {
      options.put("user_" + PRODUCER_USER, settings.get(IngestSettings.PRODUCER_PASSWORD));
    }
    return createJaasConfiguration(settings, mechanism, options);
  }

  private static String createJaasConfiguration(
      Settings settings, String mechanism, Map<String, String> extraOptions) {
    return "org.apache.kafka.common.security.%s required username=%s password=%s%s;"
        .formatted(
            mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule",
            quoteValue(settings.get(IngestSettings.USERNAME)),
            quoteValue(settings.get(IngestSettings.PASSWORD)),
            extraOptions.entrySet().stream()
                .map(option -> " " + option.getKey() + "=" + quoteValue(option.getValue()))
                .collect(Collectors.joining()));
  }

  /** Trusts the PEM certificates in {@code caFile}, unless it is empty. */
  public static void addTrustedCertificates(Map<String, Object> properties, String caFile) {
    if (!caFile.isEmpty()) {
      properties.put("ssl.truststore.type", "PEM");
      properties.put("ssl.truststore.location", caFile);
    }
  }

  private static String quoteValue(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
