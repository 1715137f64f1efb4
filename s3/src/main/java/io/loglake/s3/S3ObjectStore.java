package io.loglake.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An object store in a bucket of Amazon S3 or a compatible server, in place of the blob service.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  public static final Setting<String> BUCKET =
      Setting.ofString(
          "s3.bucket",
          "",
          "Existing S3 bucket that holds the data in place of the blob service. Empty: use the blob service.");
  public static final Setting<String> ENDPOINT =
      Setting.ofString(
          "s3.endpoint",
          "",
          "URL of an S3-compatible server, addressed in path style. Empty: Amazon S3.");
  public static final Setting<String> REGION =
      Setting.ofString("s3.region", "us-east-1", "Region of the bucket.");
  public static final Setting<String> ACCESS_KEY_ID =
      Setting.ofString("s3.access_key_id", "", "Access key id; required with `s3.bucket`.");
  public static final Setting<String> SECRET_ACCESS_KEY =
      Setting.ofString("s3.secret_access_key", "", "Secret access key; required with `s3.bucket`.");
  public static final List<Setting<?>> SETTINGS =
      List.of(BUCKET, ENDPOINT, REGION, ACCESS_KEY_ID, SECRET_ACCESS_KEY);

  /** Reading this many unneeded bytes between two ranges is faster than a second request. */
  private static final int MAX_GAP_BYTES = 256 << 10;

  private static final int MAX_JOINED_BYTES = 16 << 20;
  private static final int REQUESTS_PER_PRIORITY = 32;
  private static final int HTTP_INSUFFICIENT_STORAGE = 507;
  private static final Duration THROTTLING_TIMEOUT = Duration.ofSeconds(15);
  private static final long MAX_THROTTLING_DELAY_MILLIS = 1000;
  private final String bucket;
  private final S3Client client;

  /** One pool for each priority, so that lookups never wait behind scans or compaction. */
  private final Map<ReadPriority, ExecutorService> readExecutors =
      Arrays.stream(ReadPriority.values())
          .collect(Collectors.toMap(priority -> priority, _ -> createExecutor()));

  private final ExecutorService writeExecutor = createExecutor();

  private volatile Function<String, CompletableFuture<Void>> writeGuard =
      _ -> CompletableFuture.allOf();

  private volatile Function<String, CompletableFuture<Void>> writeVerifier =
      _ -> CompletableFuture.allOf();

  public S3ObjectStore(Settings settings) {
    bucket = settings.get(BUCKET);
    if (settings.get(ACCESS_KEY_ID).isBlank() || settings.get(SECRET_ACCESS_KEY).isBlank()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The setting %s needs %s and %s"
              .formatted(BUCKET.key(), ACCESS_KEY_ID.key(), SECRET_ACCESS_KEY.key()));
    }
    S3ClientBuilder builder =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            // Some compatible servers store aws-chunked framing and checksum trailers as content.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                configuration -> configuration.addExecutionInterceptor(new ResponseValidator()))
            .region(Region.of(settings.get(REGION)))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(
                        settings.get(ACCESS_KEY_ID), settings.get(SECRET_ACCESS_KEY))))
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(REQUESTS_PER_PRIORITY * (readExecutors.size() + 1)));
    String endpoint = settings.get(ENDPOINT);
    if (!endpoint.matches("|https?://[\\w.:\\[\\]-]+/?")) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Invalid value of setting %s: expected http://host:port or https://host:port"
              .formatted(ENDPOINT.key()));
    }
    client =
        (endpoint.isEmpty()
                ? builder
                : builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true))
            .build();
  }

  public static boolean isConfigured(Settings settings) {
    return !settings.get(BUCKET).isEmpty();
  }

  private static ExecutorService createExecutor() {
    return Executors.newFixedThreadPool(
        REQUESTS_PER_PRIORITY, Thread.ofVirtual().name("s3-", 0).factory());
  }

  /** Each later write waits for {@code guard}'s result for its path, and fails if that fails. */
  public void setWriteGuard(Function<String, CompletableFuture<Void>> guard) {
    writeGuard = guard;
  }

  /** As {@link #setWriteGuard}, but {@code verifier} is called after the object is stored. */
  public void setWriteVerifier(Function<String, CompletableFuture<Void>> verifier) {
    writeVerifier = verifier;
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return writeGuard
        .apply(path)
        .thenCompose(_ -> putObject(path, content))
        .thenCompose(_ -> writeVerifier.apply(path));
  }

  private CompletableFuture<Void> putObject(String path, byte[] content) {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    return submitRequest(
            writeExecutor,
            path,
            () ->
                client.putObject(
                    request ->
                        request.bucket(bucket).key(path).contentMD5(Md5Utils.md5AsBase64(content)),
                    body))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    TreeMap<Long, CompletableFuture<byte[]>> contentByOffset = new TreeMap<>();
    joinRanges(ranges)
        .forEach(
            range ->
                contentByOffset.put(
                    range.offset(),
                    submitRequest(getExecutor(priority), path, () -> readRange(path, range))));
    return CompletableFuture.allOf(contentByOffset.values().toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                ranges.stream()
                    .map(
                        range -> {
                          if (range.length() == 0) {
                            return new byte[0];
                          }
                          var joined =
                              Objects.requireNonNull(contentByOffset.floorEntry(range.offset()));
                          int start = (int) (range.offset() - joined.getKey());
                          return Arrays.copyOfRange(
                              joined.getValue().join(), start, start + range.length());
                        })
                    .toList());
  }

  /** Returns disjoint ranges such that each of {@code ranges} lies within one. */
  private static List<ByteRange> joinRanges(List<ByteRange> ranges) {
    List<ByteRange> joined = new ArrayList<>();
    for (ByteRange range :
        ranges.stream()
            .filter(range -> range.length() > 0)
            .sorted(Comparator.comparingLong(ByteRange::offset))
            .toList()) {
      ByteRange last = joined.isEmpty() ? null : joined.getLast();
      if (last != null
          && range.offset()
              < last.offset()
                  + last.length()
                  + (last.length() < MAX_JOINED_BYTES ? MAX_GAP_BYTES : 0)) {
        joined.set(
            joined.size() - 1,
            new ByteRange(
                last.offset(),
                Math.toIntExact(
                    Math.max(last.length(), range.offset() + range.length() - last.offset()))));
      } else {
        joined.add(range);
      }
    }
    return joined;
  }

  private byte[] readRange(String path, ByteRange range) {
    byte[] content =
        client
            .getObjectAsBytes(
                request ->
                    request
                        .bucket(bucket)
                        .key(path)
                        .range(
                            "bytes=%d-%d"
                                .formatted(range.offset(), range.offset() + range.length() - 1)))
            .asByteArrayUnsafe();
    if (content.length != range.length()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "S3 returned a range of another length: path=%s, range=%s, actualLength=%d"
              .formatted(path, range, content.length));
    }
    return content;
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    return submitRequest(
        getExecutor(ReadPriority.SCAN),
        path,
        () ->
            client
                .getObjectAsBytes(request -> request.bucket(bucket).key(path))
                .asByteArrayUnsafe());
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return submitRequest(
            getExecutor(ReadPriority.BACKGROUND),
            path,
            () -> client.deleteObject(request -> request.bucket(bucket).key(path)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return submitRequest(
        getExecutor(ReadPriority.BACKGROUND),
        prefix,
        () ->
            client
                .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
                .contents()
                .stream()
                .map(object -> new ObjectInfo(object.key(), object.size()))
                .toList());
  }

  private Executor getExecutor(ReadPriority priority) {
    return Objects.requireNonNull(readExecutors.get(priority));
  }

  private <T> CompletableFuture<T> submitRequest(
      Executor executor, String path, Supplier<T> request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return retryWhileThrottled(request);
          } catch (SdkException exception) {
            throw new LogLakeException(
                isStorageFull(exception) ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
                "S3 request failed: bucket=%s, path=%s, cause=%s"
                    .formatted(bucket, path, exception.getMessage()),
                exception);
          }
        },
        executor);
  }

  /** The client's own three attempts end long before S3 has scaled a throttled prefix. */
  private static <T> T retryWhileThrottled(Supplier<T> request) {
    long deadlineNanos = System.nanoTime() + THROTTLING_TIMEOUT.toNanos();
    while (true) {
      try {
        return request.get();
      } catch (AwsServiceException exception) {
        if (!exception.isThrottlingException() || System.nanoTime() - deadlineNanos > 0) {
          throw exception;
        }
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_THROTTLING_DELAY_MILLIS)));
      }
    }
  }

  /** MinIO and Ceph report an exhausted quota with an error code instead of status 507. */
  private static boolean isStorageFull(SdkException exception) {
    return exception instanceof AwsServiceException failure
        && (failure.statusCode() == HTTP_INSUFFICIENT_STORAGE
            || String.valueOf(failure.awsErrorDetails().errorCode()).endsWith("QuotaExceeded"));
  }

  @Override
  public void close() {
    writeExecutor.shutdownNow();
    readExecutors.values().forEach(ExecutorService::shutdownNow);
    client.close();
  }
}
