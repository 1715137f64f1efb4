package io.loglake.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Creates TLS files with OpenSSL, as docs/operations/security.md does. */
public final class TestCertificates {
  private TestCertificates() {}

  /** Writes a new self-signed certificate for 127.0.0.1. */
  public static void createCertificate(String commonName, String certificateFile, String keyFile) {
    try {
      Process openssl =
          new ProcessBuilder(
                  "openssl",
                  "req",
                  "-x509",
                  "-newkey",
                  "rsa:2048",
                  "-nodes",
                  "-days",
                  "2",
                  "-subj",
                  "/CN=" + commonName,
                  "-addext",
                  "subjectAltName=IP:127.0.0.1",
                  "-keyout",
                  keyFile,
                  "-out",
                  certificateFile)
              .redirectErrorStream(true)
              .start();
      String output = new String(openssl.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(openssl.onExit().join().exitValue()).as(output).isZero();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
