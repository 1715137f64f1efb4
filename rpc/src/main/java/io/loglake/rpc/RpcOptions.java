package io.loglake.rpc;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;

/**
 * The configuration that the RPC server and client of a process share.
 *
 * @param clusterSecret the secret that both ends of a connection must prove to know
 * @param threadCount the number of I/O threads of a server or a client
 * @param silenceTimeout how long a client with pending calls waits for any byte from a server
 */
public record RpcOptions(
    String clusterSecret,
    Tls tls,
    int threadCount,
    Duration silenceTimeout,
    MeterRegistry meterRegistry) {
  public static final Setting<Duration> SILENCE_TIMEOUT =
      Setting.ofDuration(
              "rpc.silence_timeout",
              "3s",
              "Pending calls fail when their server sends nothing, not even a keep-alive, for this long.")
          .requireRange("100ms", "365d");
  public static final Setting<Integer> PORT =
      Setting.ofPort("rpc.port", "7400", "Port of the listener for calls between nodes.");
  public static final List<Setting<?>> SETTINGS = List.of(PORT, SILENCE_TIMEOUT);

  public RpcOptions {
    if (clusterSecret.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "The cluster secret must not be empty");
    }
    if (silenceTimeout.toMillis() < 100) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "rpc.silence_timeout must be at least 100ms, got " + silenceTimeout.toMillis() + "ms");
    }
  }

  /** Returns the options of a process that may use {@code coreCount} cores. */
  public static RpcOptions create(
      String clusterSecret, Settings settings, int coreCount, MeterRegistry meterRegistry) {
    return new RpcOptions(
        clusterSecret,
        Tls.create(settings),
        Math.clamp(coreCount / 4, 1, 4),
        settings.get(SILENCE_TIMEOUT),
        meterRegistry);
  }

  /** Returns default options: one thread, no TLS and a private meter registry. */
  public static RpcOptions create(String clusterSecret) {
    return create(
        clusterSecret,
        Settings.DEFAULTS,
        1,
        new io.micrometer.core.instrument.simple.SimpleMeterRegistry());
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "RpcOptions[threadCount=%d, tls=%b]".formatted(threadCount, tls.isEnabled());
  }
}
