package io.loglake.server.config;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Loads the PEM files that the {@code tls.*} settings name. */
public final class TlsContexts {
  private TlsContexts() {}

  /** Returns the context for listeners, or null if TLS is off. */
  public static @Nullable JdkSslContext createServerContext(Settings settings) {
    if (!NodeSettings.isTlsEnabled(settings)) {
      return null;
    }
    return buildContext(
        () ->
            SslContextBuilder.forServer(
                new File(settings.get(NodeSettings.TLS_CERTIFICATE_FILE)),
                new File(settings.get(NodeSettings.TLS_KEY_FILE))));
  }

  /**
   * Returns a context that trusts {@code tls.ca_file}, or the JDK's authorities if that is empty.
   */
  public static SSLContext createClientContext(Settings settings) {
    String caFile = settings.get(NodeSettings.TLS_CA_FILE);
    return buildContext(
            () ->
                caFile.isEmpty()
                    ? SslContextBuilder.forClient()
                    : SslContextBuilder.forClient().trustManager(new File(caFile)))
        .context();
  }

  private static JdkSslContext buildContext(Supplier<SslContextBuilder> builder) {
    try {
      return (JdkSslContext) builder.get().sslProvider(SslProvider.JDK).build();
    } catch (SSLException | IllegalArgumentException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot load the tls.* files: " + exception.getMessage(),
          exception);
    }
  }
}
