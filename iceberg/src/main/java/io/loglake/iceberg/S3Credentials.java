package io.loglake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.sun.net.httpserver.HttpExchange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Issues and checks S3 keys without storing them. A key id names a table, a user and an expiry; its
 * secret derives from the id, the cluster secret and the user's password, so every node accepts it
 * until it expires or the password changes.
 */
public final class S3Credentials {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final int FILE_SIGNATURE_BYTES = 12;
  private static final BaseEncoding NAME_ENCODING = BaseEncoding.base16();
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 Credential=(?<keyId>(?<tableId>\\d{1,18})-(?<expiry>\\d{1,18})-(?<user>(?:[0-9A-F]{2}){1,256}+)(?:-(?<omittedColumnCount>\\d{1,9}))?)/(?<scope>\\d{8}/[\\w-]+/s3/aws4_request), ?SignedHeaders=(?<headers>[a-z0-9;-]+), ?Signature=(?<signature>[0-9a-f]{64})");
  private final String clusterSecret;
  private final Function<String, Optional<KeyOwner>> owners;
  private final BiConsumer<HttpExchange, String> failureRecorder;
  private final Clock clock;

  /**
   * An authenticated user.
   *
   * @param passwordFingerprint equal on all nodes; changes with the user's password
   * @param readableTableIds tests whether the user has the SELECT privilege on a table
   * @param schemaNames returns the schemas that the user may use
   */
  public record KeyOwner(
      String userName,
      String passwordFingerprint,
      Duration keyLifetime,
      BooleanSupplier isRestricted,
      LongPredicate readableTableIds,
      Supplier<Set<String>> schemaNames) {
    boolean canReadTable(long tableId) {
      return readableTableIds.test(tableId);
    }

    /** Returns the first snapshot that the user may read. Earlier ones hold deleted rows. */
    long getFirstReadableSnapshotId(TableSnapshot latest) {
      return isRestricted.getAsBoolean() ? latest.getErasureVersion() : 0;
    }

    /** Returns the field ids of the stored columns that the user may not read. */
    Set<Integer> listOmittedFieldIds(TableDefinition latest) {
      return isRestricted.getAsBoolean() ? DroppedColumns.listFieldIds(latest) : Set.of();
    }

    /** Omits the fingerprint. */
    @Override
    public String toString() {
      return "KeyOwner[" + userName + "]";
    }
  }

  /** The user and the table of a key, and how many omitted columns the table had at its issue. */
  record KeyScope(KeyOwner owner, long tableId, int omittedColumnCount) {}

  /** A key pair. */
  record AccessKey(String id, String secret) {}

  /**
   * {@code owners} returns a user's latest password and grants, or nothing for an unknown name.
   * {@code failureRecorder} gets each request with a wrong signature, and the user that it names.
   */
  public S3Credentials(
      String clusterSecret,
      Function<String, Optional<KeyOwner>> owners,
      BiConsumer<HttpExchange, String> failureRecorder,
      Clock clock) {
    this.failureRecorder = failureRecorder;
    this.clusterSecret = clusterSecret;
    this.owners = owners;
    this.clock = clock;
  }

  AccessKey issueKey(TableDefinition table, KeyOwner owner) {
    int omittedColumnCount = owner.listOmittedFieldIds(table).size();
    String keyId =
        table.tableId()
            + "-"
            + clock.instant().plus(owner.keyLifetime()).getEpochSecond()
            + "-"
            + NAME_ENCODING.encode(owner.userName().getBytes(UTF_8))
            + (omittedColumnCount == 0 ? "" : "-" + omittedColumnCount);
    return new AccessKey(keyId, deriveSecret(keyId, owner.passwordFingerprint()));
  }

  /** Checks the AWS Signature Version 4 of a request and the grant of its user. */
  KeyScope authenticateRequest(HttpExchange exchange) {
    Matcher authorization = AUTHORIZATION.matcher(getHeader(exchange, "Authorization"));
    List<String> headerNames =
        authorization.matches() ? List.of(authorization.group("headers").split(";")) : List.of();
    if (!headerNames.contains("host")) {
      throw new HttpFailure(
          403,
          "AccessDenied",
          "The request needs a Signature Version 4 header with a key from the Iceberg catalog");
    }
    String time = getHeader(exchange, "x-amz-date");
    String canonicalRequest =
        String.join(
            "\n",
            exchange.getRequestMethod(),
            exchange.getRequestURI().getRawPath(),
            Arrays.stream(
                    Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")
                        .split("&"))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.contains("=") ? pair : pair + "=")
                .sorted(Comparator.comparing(pair -> pair.replace('=', '\0')))
                .collect(Collectors.joining("&")),
            headerNames.stream()
                .map(name -> name + ":" + getHeader(exchange, name) + "\n")
                .collect(Collectors.joining()),
            authorization.group("headers"),
            getHeader(exchange, "x-amz-content-sha256"));
    // An unknown user gets the same error as a wrong secret.
    String userName = new String(NAME_ENCODING.decode(authorization.group("user")), UTF_8);
    KeyOwner owner = owners.apply(userName).orElseThrow(() -> refuseSignature(exchange, userName));
    byte[] signature =
        ("AWS4" + deriveSecret(authorization.group("keyId"), owner.passwordFingerprint()))
            .getBytes(UTF_8);
    for (String part : authorization.group("scope").split("/", -1)) {
      signature = computeHmac(signature, part);
    }
    signature =
        computeHmac(
            signature,
            String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                time,
                authorization.group("scope"),
                Hashing.sha256().hashString(canonicalRequest, UTF_8).toString()));
    if (!MessageDigest.isEqual(
        signature, HexFormat.of().parseHex(authorization.group("signature")))) {
      throw refuseSignature(exchange, userName);
    }
    Instant now = clock.instant();
    if (now.getEpochSecond() > Long.parseLong(authorization.group("expiry"))) {
      throw new HttpFailure(
          403, "ExpiredToken", "The access key has expired; load the table again");
    }
    if (time.compareTo(TIME_FORMAT.format(now.minus(MAX_CLOCK_SKEW))) < 0
        || time.compareTo(TIME_FORMAT.format(now.plus(MAX_CLOCK_SKEW))) > 0) {
      throw new HttpFailure(
          403, "RequestTimeTooSkewed", "x-amz-date is more than 15 minutes from the server's time");
    }
    long tableId = Long.parseLong(authorization.group("tableId"));
    // REVOKE also invalidates the keys that were issued before it.
    if (!owner.canReadTable(tableId)) {
      throw new HttpFailure(
          403, "AccessDenied", "The key's user has no SELECT privilege on the table");
    }
    return new KeyScope(
        owner,
        tableId,
        Integer.parseInt(
            Objects.requireNonNullElse(authorization.group("omittedColumnCount"), "0")));
  }

  /** Returns the proof that a snapshot from {@code minSnapshotId} on has the file {@code path}. */
  String signFilePath(String path, long minSnapshotId) {
    return HexFormat.of()
        .formatHex(
            computeHmac(
                clusterSecret.getBytes(UTF_8),
                String.join("\n", "data-file", path, Long.toString(minSnapshotId))),
            0,
            FILE_SIGNATURE_BYTES);
  }

  private String deriveSecret(String keyId, String fingerprint) {
    return HexFormat.of()
        .formatHex(
            computeHmac(
                clusterSecret.getBytes(UTF_8),
                String.join("\n", "s3-access-key", keyId, fingerprint)));
  }

  private HttpFailure refuseSignature(HttpExchange exchange, String userName) {
    failureRecorder.accept(exchange, userName);
    return new HttpFailure(
        403,
        "SignatureDoesNotMatch",
        "The request signature is wrong, or the key's user or password has changed");
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return exchange.getRequestHeaders().getOrDefault(name, List.of()).stream()
        .map(value -> value.strip().replaceAll(" +", " "))
        .collect(Collectors.joining(","));
  }

  private static byte[] computeHmac(byte[] key, String message) {
    return Hashing.hmacSha256(key).hashString(message, UTF_8).asBytes();
  }
}
