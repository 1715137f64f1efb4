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

/** Translates LogLake's security settings to Kafka properties. */
public final class KafkaSecurity {
  /** The only SASL mechanism of the bundled cluster. */
  public static final String BUNDLED_MECHANISM = "SCRAM-SHA-256";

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
      properties.put("sasl.jaas.config", createJaasConfiguration(settings, mechanism));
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

  public static String createJaasConfiguration(Settings settings, String mechanism) {
    return "org.apache.kafka.common.security.%s required username=%s password=%s;"
        .formatted(
            mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule",
            quoteValue(settings.get(IngestSettings.USERNAME)),
            quoteValue(settings.get(IngestSettings.PASSWORD)));
  }

  /** Returns the JAAS entry with which a broker accepts the one user by SASL PLAIN. */
  public static String createPlainServerConfiguration(Settings settings) {
    return "org.apache.kafka.common.security.plain.PlainLoginModule required %s=%s;"
        .formatted(
            "user_" + settings.get(IngestSettings.USERNAME),
            quoteValue(settings.get(IngestSettings.PASSWORD)));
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
