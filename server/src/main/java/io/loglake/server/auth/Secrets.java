package io.loglake.server.auth;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates passwords, cluster secrets and nonces. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** Returns 144 random bits as hexadecimal digits, which need no escaping in URLs or files. */
  public static String generateSecret() {
    byte[] bytes = new byte[18];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
