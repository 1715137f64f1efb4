package io.loglake.ingest.registry;

import io.loglake.core.config.Setting;

/** The settings of the connection to a schema registry. */
public final class RegistrySettings {
  public static final Setting<String> URL =
      new Setting<>(
          "schema_registry.url",
          "",
          RegistrySettings::validateRegistryUrl,
          "`http` or `https` URL of a schema registry with Confluent's REST API, for Avro and Protobuf topics.");
  public static final Setting<String> USERNAME =
      Setting.ofString(
          "schema_registry.username",
          "",
          "User name or API key of the schema registry. Empty: no authentication.");
  public static final Setting<String> PASSWORD =
      Setting.ofString(
          "schema_registry.password", "", "Password or API secret of the schema registry.");
  public static final Setting<String> TLS_CA_FILE =
      Setting.ofString(
          "schema_registry.tls_ca_file",
          "",
          "PEM certificates trusted for an `https` schema registry. Empty: those of the JDK.");

  private RegistrySettings() {}

  /** Error messages show the URL to SQL users, so it must not hold credentials. */
  private static String validateRegistryUrl(String text) {
    if (!text.isEmpty() && !text.matches("https?://[^/@,?#\\s]+(/[^,?#\\s]*)?")) {
      throw new IllegalArgumentException(
          "expected one http or https URL without credentials, such as http://registry:8081");
    }
    return text;
  }
}
