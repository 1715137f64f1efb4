package io.loglake.rpc;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.net.http.HttpClient;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The TLS configuration of every listener and every node-to-node client of a process. */
public final class Tls {
  public static final Tls DISABLED = new Tls(null, null);

  private final @Nullable SslContext serverContext;
  private final @Nullable SslContext clientContext;

  private Tls(@Nullable SslContext serverContext, @Nullable SslContext clientContext) {
    this.serverContext = serverContext;
    this.clientContext = clientContext;
  }

  /** Loads the configured files. Clients verify the server's certificate and host name. */
  public static Tls create(Settings settings) {
    String certificateFile = settings.get(NodeSettings.TLS_CERTIFICATE_FILE);
    String keyFile = settings.get(NodeSettings.TLS_KEY_FILE);
    String trustFile = getTrustFile(settings);
    if (certificateFile.isEmpty() && keyFile.isEmpty() && trustFile.isEmpty()) {
      return DISABLED;
    }
    if (certificateFile.isEmpty() || keyFile.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "TLS needs both tls.certificate_file and tls.key_file");
    }
    try {
      return new Tls(
          SslContextBuilder.forServer(new File(certificateFile), new File(keyFile))
              .sslProvider(SslProvider.JDK)
              .build(),
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .endpointIdentificationAlgorithm("HTTPS")
              .trustManager(new File(trustFile))
              .build());
    } catch (SSLException | IllegalArgumentException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot load the TLS files: " + exception.getMessage(),
          exception);
    }
  }

  /** Returns the path of the certificates that clients trust, which is empty without TLS. */
  public static String getTrustFile(Settings settings) {
    String caFile = settings.get(NodeSettings.TLS_CA_FILE);
    return caFile.isEmpty() ? settings.get(NodeSettings.TLS_CERTIFICATE_FILE) : caFile;
  }

  public boolean isEnabled() {
    return serverContext != null;
  }

  /** Returns the context of Netty listeners, or empty without TLS. */
  public Optional<SslContext> getServerContext() {
    return Optional.ofNullable(serverContext);
  }

  /** Returns the context of Netty clients, or empty without TLS. */
  public Optional<SslContext> getClientContext() {
    return Optional.ofNullable(clientContext);
  }

  /** Returns the server context for libraries that do not use Netty. */
  public Optional<SSLContext> getJdkServerContext() {
    return getServerContext().map(context -> ((JdkSslContext) context).context());
  }

  /** Returns the client context for libraries that do not use Netty. */
  public Optional<SSLContext> getJdkClientContext() {
    return getClientContext().map(context -> ((JdkSslContext) context).context());
  }

  /** Creates a client for the HTTP endpoints of this cluster's nodes. It uses no proxy. */
  public HttpClient createHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    getJdkClientContext().ifPresent(builder::sslContext);
    return builder.build();
  }
}
