package io.loglake.rpc;

import com.google.common.base.Throwables;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Determines without a network whether nodes with given TLS files can connect. */
public final class TlsChecks {
  /** The key exchange type that the JDK passes to a trust manager in TLS 1.3. */
  private static final String AUTH_TYPE = "UNKNOWN";

  private TlsChecks() {}

  /** Throws if a client of {@code tls} would reject its server at {@code host}. */
  public static void checkHandshake(Tls tls, String host) {
    if (!tls.isEnabled()) {
      return;
    }
    EmbeddedChannel server = new EmbeddedChannel();
    EmbeddedChannel client = new EmbeddedChannel();
    try {
      server.pipeline().addLast(tls.getServerContext().orElseThrow().newHandler(server.alloc()));
      client
          .pipeline()
          .addLast(tls.getClientContext().orElseThrow().newHandler(client.alloc(), host, 0));
      while (!client.outboundMessages().isEmpty()) {
        forwardMessages(client, server);
        forwardMessages(server, client);
      }
    } catch (DecoderException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          ("A TLS handshake fails: tls.certificate_file must match tls.key_file, be trusted by"
                  + " tls.ca_file and name the host %s (%s)")
              .formatted(host, Throwables.getRootCause(exception).getMessage()),
          exception);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** Returns whether both files are readable and {@code trustFile} accepts the other's chain. */
  public static boolean isTrusted(String certificateFile, String trustFile) {
    try {
      ((X509TrustManager) createTrustManagers(trustFile)[0])
          .checkServerTrusted(CertificateReader.readCertificates(certificateFile), AUTH_TYPE);
      return true;
    } catch (GeneralSecurityException | IOException | RuntimeException _) {
      // The JDK reports an empty chain or trust store with a RuntimeException.
      return false;
    }
  }

  /** Returns managers that trust the certificates of the PEM file {@code trustFile}. */
  public static TrustManager[] createTrustManagers(String trustFile)
      throws GeneralSecurityException, IOException {
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    for (X509Certificate certificate : CertificateReader.readCertificates(trustFile)) {
      trustStore.setCertificateEntry(Integer.toString(trustStore.size()), certificate);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trustStore);
    return factory.getTrustManagers();
  }

  /** Exposes the reader with which nodes load certificates, which skips a key in the same file. */
  private abstract static class CertificateReader extends SslContext {
    static X509Certificate[] readCertificates(String file) throws GeneralSecurityException {
      return toX509Certificates(new File(file));
    }
  }

  private static void forwardMessages(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }
}
