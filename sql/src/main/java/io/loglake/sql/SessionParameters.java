package io.loglake.sql;

import com.google.common.collect.Maps;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Units;
import io.loglake.engine.value.TimeZones;
import java.time.Duration;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of one session. Names are in lower case. */
final class SessionParameters {
  private static final List<String> REPORTED_NAMES =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "default_transaction_read_only",
          "in_hot_standby",
          "integer_datetimes",
          "IntervalStyle",
          "is_superuser",
          "server_encoding",
          "server_version",
          "session_authorization",
          "standard_conforming_strings",
          "TimeZone");
  private static final String ISOLATION_LEVELS = "read (un)?committed|repeatable read|serializable";
  private static final String TRUE_VALUES = "on|true|yes|1";
  private static final String BOOLEAN_VALUES = TRUE_VALUES + "|off|false|no|0";
  private static final List<String> TRANSACTION_MODES =
      List.of("transaction_isolation", "transaction_read_only");
  private static final int MAX_VALUE_LENGTH = 1024;
  private static final Map<String, Definition> DEFINITIONS = new TreeMap<>();

  /**
   * A parameter that cannot change accepts only the spellings of its one value, so that no setting
   * is silently ignored.
   */
  private record Definition(String defaultValue, Pattern acceptedValues, boolean canChange) {}

  static {
    defineFixed("server_version", "15.0", "");
    defineFixed("server_version_num", "150000", "");
    defineFixed("server_encoding", "UTF8", "");
    defineFixed("integer_datetimes", "on", "");
    defineFixed("in_hot_standby", "off", "");
    defineFixed("is_superuser", "off", "");
    defineFixed("session_authorization", "", "");
    defineFixed("max_identifier_length", "63", "");
    defineFixed("default_table_access_method", "heap", "heap");
    defineFixed("max_index_keys", "32", "");
    defineFixed("lc_collate", "C", "");
    defineFixed("lc_ctype", "C.UTF-8", "");
    defineFixed("password_encryption", "scram-sha-256", "scram-sha-256");
    defineFixed("client_encoding", "UTF8", "utf-?8|unicode|sql_ascii");
    defineFixed("datestyle", "ISO, MDY", "iso(, ?(mdy|ymd))?");
    defineFixed("intervalstyle", "postgres", "postgres");
    defineVariable("timezone", "UTC", ".+");
    defineFixed("standard_conforming_strings", "on", "on|true");
    defineFixed("bytea_output", "hex", "hex");
    defineFixed(
        "search_path", "public", "(\"?\\$user\"?, ?|pg_catalog, ?)*\"?public\"?(, ?pg_catalog)?");
    defineVariable("transaction_isolation", "read committed", ISOLATION_LEVELS);
    defineVariable("default_transaction_isolation", "read committed", ISOLATION_LEVELS);
    defineVariable("application_name", "", ".*");
    defineVariable("extra_float_digits", "1", "[0-3]");
    defineVariable("client_min_messages", "notice", "debug[1-5]?|log|notice|warning|error");
    defineVariable("default_transaction_read_only", "off", BOOLEAN_VALUES);
    defineVariable("transaction_read_only", "off", BOOLEAN_VALUES);
    defineVariable("lock_timeout", "0", "\\d+ ?[a-z]*");
    defineVariable("idle_in_transaction_session_timeout", "0", "\\d+ ?[a-z]*");
    defineVariable("jit", "off", "on|off");
    defineVariable("snapshot_id", "", "\\d{1,18}");
    defineVariable("statement_timeout", "5min", "\\d{1,10}(\\.\\d{1,6})? ?(ms|s|m|min|h|d)?");
  }

  private final Map<String, String> resetValues = new HashMap<>();
  private final Map<String, String> values = new HashMap<>();
  private final Map<String, String> localValues = new HashMap<>();
  private OptionalLong transactionSnapshotId = OptionalLong.empty();
  private @Nullable Map<String, String> valuesBeforeTransaction;
  private long transactionTimeMillis;

  SessionParameters(
      String userName,
      boolean isAdmin,
      Duration statementTimeout,
      Map<String, String> startupParameters) {
    values.put("session_authorization", userName);
    values.put("is_superuser", isAdmin ? "on" : "off");
    long timeoutMillis = statementTimeout.toMillis();
    values.put(
        "statement_timeout",
        timeoutMillis > 0 && timeoutMillis % 60_000 == 0
            ? statementTimeout.toMinutes() + "min"
            : timeoutMillis + "ms");
    StartupOptions.parseOptions(startupParameters.getOrDefault("options", ""))
        .forEach((name, value) -> setValue(name, value, false));
    startupParameters.forEach(
        (name, value) -> {
          // Drivers send their host's encoding unasked. They learn the actual values
          // from the reported parameters.
          Definition definition = DEFINITIONS.get(name.toLowerCase(Locale.ROOT));
          if (definition != null && definition.canChange()) {
            setValue(name.toLowerCase(Locale.ROOT), value, false);
          }
        });
    resetValues.putAll(values);
  }

  private static void defineFixed(String name, String value, String spellings) {
    DEFINITIONS.put(
        name, new Definition(value, Pattern.compile(spellings, Pattern.CASE_INSENSITIVE), false));
  }

  private static void defineVariable(String name, String defaultValue, String acceptedValues) {
    DEFINITIONS.put(
        name,
        new Definition(
            defaultValue, Pattern.compile(acceptedValues, Pattern.CASE_INSENSITIVE), true));
  }

  static Set<String> listNames() {
    return DEFINITIONS.keySet();
  }

  /** Returns the spelling that PostgreSQL uses in results. */
  static String getDisplayName(String name) {
    return REPORTED_NAMES.stream().filter(name::equalsIgnoreCase).findFirst().orElse(name);
  }

  String getValue(String name) {
    String effectiveName =
        TRANSACTION_MODES.contains(name) && !isInTransaction() ? "default_" + name : name;
    return localValues.getOrDefault(
        effectiveName, values.getOrDefault(effectiveName, getDefinition(name).defaultValue()));
  }

  /**
   * A null {@code value} resets the parameter, or every parameter if {@code name} is {@code all}.
   */
  void setValue(String name, @Nullable String value, boolean isSetLocal) {
    boolean isLocal = isSetLocal || TRANSACTION_MODES.contains(name);
    if (value == null && name.equals("all")) {
      Map<String, String> modes =
          Map.copyOf(Maps.filterKeys(localValues, TRANSACTION_MODES::contains));
      restoreValues(resetValues);
      localValues.putAll(modes);
      return;
    }
    Definition definition = getDefinition(name);
    if (value != null
        && (value.length() > MAX_VALUE_LENGTH
            || !definition.acceptedValues().matcher(value).matches())) {
      throw definition.canChange()
          ? new LogLakeException(
              ErrorCode.INVALID_PARAMETER_VALUE, "invalid value for parameter \"" + name + "\"")
          : new LogLakeException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "parameter \"%s\" is always \"%s\"".formatted(getDisplayName(name), getValue(name)));
    }
    if (definition.canChange() && (!isLocal || isInTransaction())) {
      String newValue =
          value == null
              ? resetValues.getOrDefault(name, definition.defaultValue())
              : name.equals("timezone") ? TimeZones.normalizeSetting(value) : value;
      localValues.remove(name);
      (isLocal ? localValues : values).put(name, newValue);
    }
  }

  Map<String, String> getReportedValues() {
    Map<String, String> reportedValues = new LinkedHashMap<>();
    REPORTED_NAMES.forEach(
        name -> reportedValues.put(name, getValue(name.toLowerCase(Locale.ROOT))));
    return reportedValues;
  }

  ZoneId getTimeZone() {
    return TimeZones.parseSetting(getValue("timezone"));
  }

  /** Returns when the open transaction began. */
  long getTransactionTimeMillis() {
    return transactionTimeMillis;
  }

  OptionalLong getSnapshotId() {
    return getValue("snapshot_id").isEmpty()
        ? transactionSnapshotId
        : OptionalLong.of(Long.parseLong(getValue("snapshot_id")));
  }

  /** Returns the timeout, where none counts as a year. */
  Duration getStatementTimeout() {
    String text = getValue("statement_timeout");
    Duration timeout =
        Units.parseDuration(Character.isDigit(text.charAt(text.length() - 1)) ? text + "ms" : text);
    return timeout.isZero() || timeout.toDays() > 365 ? Duration.ofDays(365) : timeout;
  }

  boolean isInTransaction() {
    return valuesBeforeTransaction != null;
  }

  boolean isReadOnly() {
    return getValue("transaction_read_only").toLowerCase(Locale.ROOT).matches(TRUE_VALUES);
  }

  /** Returns an action that restores the current values. */
  Runnable saveValues() {
    Map<String, String> savedValues = Map.copyOf(values);
    Map<String, String> savedLocalValues = Map.copyOf(localValues);
    return () -> {
      restoreValues(savedValues);
      localValues.putAll(savedLocalValues);
    };
  }

  void beginTransaction() {
    if (!isInTransaction()) {
      valuesBeforeTransaction = Map.copyOf(values);
      transactionTimeMillis = System.currentTimeMillis();
      TRANSACTION_MODES.forEach(name -> setValue(name, getValue("default_" + name), true));
    }
  }

  /** Pins the rest of a transaction above READ COMMITTED to the first snapshot that it reads. */
  void recordSnapshotRead(long snapshotId) {
    if (isInTransaction()
        && !getValue("transaction_isolation").toLowerCase(Locale.ROOT).endsWith("committed")) {
      transactionSnapshotId = OptionalLong.of(transactionSnapshotId.orElse(snapshotId));
    }
  }

  void endTransaction(boolean isRollback) {
    restoreValues(
        isRollback && valuesBeforeTransaction != null
            ? valuesBeforeTransaction
            : Map.copyOf(values));
    valuesBeforeTransaction = null;
    transactionSnapshotId = OptionalLong.empty();
  }

  private void restoreValues(Map<String, String> savedValues) {
    localValues.clear();
    values.clear();
    values.putAll(savedValues);
  }

  private static Definition getDefinition(String name) {
    Definition definition = DEFINITIONS.get(name);
    if (definition == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return definition;
  }
}
