package io.loglake.core.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.ongres.saslprep.SASLprep;
import com.ongres.stringprep.Tables;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a server stores to check a password with SCRAM-SHA-256 (RFC 7677). Fields are Base64. */
public record ScramVerifier(int iterationCount, String salt, String storedKey, String serverKey) {
  private static final int ITERATION_COUNT = 4096;
  private static final Pattern TEXT_FORM =
      Pattern.compile("SCRAM-SHA-256\\$(\\d{1,6}):([\\w+/=]+)\\$([\\w+/=]{44}):([\\w+/=]{44})");
  private static final int KEY_BYTES = 32;

  /** Derives a verifier with a random salt. {@code password} must not be empty. */
  public static ScramVerifier create(String password) {
    byte[] salt = new byte[16];
    new SecureRandom().nextBytes(salt);
    return derive(preparePassword(password), salt, ITERATION_COUNT);
  }

  /** Parses the result of {@link #format}; returns empty for any other text. */
  public static Optional<ScramVerifier> parse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    return matcher.matches()
        ? Optional.of(
                new ScramVerifier(
                    Integer.parseInt(matcher.group(1)),
                    matcher.group(2),
                    matcher.group(3),
                    matcher.group(4)))
            .filter(ScramVerifier::isValid)
        : Optional.empty();
  }

  private boolean isValid() {
    try {
      return iterationCount > 0
          && decode(salt).length > 0
          && decode(storedKey).length == KEY_BYTES
          && decode(serverKey).length == KEY_BYTES;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns the form of PostgreSQL's {@code pg_authid.rolpassword}. */
  public String format() {
    return "SCRAM-SHA-256$%d:%s$%s:%s".formatted(iterationCount, salt, storedKey, serverKey);
  }

  /** Also accepts a verifier of an earlier release, which was derived after NFKC alone. */
  public boolean matchesPassword(String password) {
    return !password.isEmpty()
        && Stream.of(
                preparePassword(password), Normalizer.normalize(password, Normalizer.Form.NFKC))
            .distinct()
            .anyMatch(
                prepared ->
                    MessageDigest.isEqual(
                        decode(storedKey),
                        decode(derive(prepared, decode(salt), iterationCount).storedKey)));
  }

  /** Checks the ClientProof of an exchange whose AuthMessage is {@code authMessage}. */
  public boolean matchesProof(String authMessage, byte[] clientProof) {
    byte[] clientKey = computeHmac(decode(storedKey), authMessage);
    if (clientProof.length != clientKey.length) {
      return false;
    }
    for (int index = 0; index < clientKey.length; index++) {
      clientKey[index] ^= clientProof[index];
    }
    return MessageDigest.isEqual(
        decode(storedKey), Hashing.sha256().hashBytes(clientKey).asBytes());
  }

  /** Returns the Base64 ServerSignature of {@code authMessage}. */
  public String computeServerSignature(String authMessage) {
    return encode(computeHmac(decode(serverKey), authMessage));
  }

  @Override
  public String toString() {
    return "ScramVerifier";
  }

  /**
   * Applies SASLprep (RFC 4013). As in PostgreSQL and libpq, a password that it prohibits is used
   * unchanged.
   */
  private static String preparePassword(String password) {
    if (password.codePoints().allMatch(Tables::mapToNothing)) {
      return password;
    }
    try {
      return new SASLprep().prepareStored(password);
    } catch (IllegalArgumentException _) {
      return password;
    }
  }

  private static ScramVerifier derive(String preparedPassword, byte[] salt, int iterationCount) {
    try {
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(
                  new PBEKeySpec(preparedPassword.toCharArray(), salt, iterationCount, 256))
              .getEncoded();
      byte[] storedKey =
          Hashing.sha256().hashBytes(computeHmac(saltedPassword, "Client Key")).asBytes();
      return new ScramVerifier(
          iterationCount,
          encode(salt),
          encode(storedKey),
          encode(computeHmac(saltedPassword, "Server Key")));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static byte[] computeHmac(byte[] key, String message) {
    return Hashing.hmacSha256(key).hashString(message, UTF_8).asBytes();
  }

  private static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] decode(String text) {
    return Base64.getDecoder().decode(text);
  }
}
