package io.loglake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.common.xml.XmlEscapers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ByteBudget;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * S3's GetObject and HeadObject, in path style, for the files that {@link RestCatalogHandler}
 * names.
 */
public final class S3ReadHandler implements HttpHandler {
  public static final String PATH_PREFIX = "/" + IcebergMetadata.BUCKET + "/";
  private static final Pattern KEY =
      Pattern.compile(
          PATH_PREFIX
              + "(?<tableId>\\d{1,18})/(?:snapshots/(?<snapshotId>\\d{1,18})/(?<name>[a-z.-]+)|(?:data|deletes/(?<deletesSnapshotId>\\d{1,18}))/(?<size>\\d{1,10})(?:-(?<signature>[0-9a-f]+))?/(?<path>tables/\\w+/\\k<tableId>/[\\w-]+\\.parquet))");
  private static final Pattern RANGE =
      Pattern.compile("bytes=(?:(?<first>\\d{1,18})-(?<last>\\d{1,18})?|-(?<suffix>\\d{1,18}))");
  private static final int PIECE_BYTES = 1 << 20;
  private static final int MAX_DOWNLOAD_COUNT = 128;
  private static final long MANIFEST_CACHE_BYTES = 128 << 20;
  private static final long FOOTER_CACHE_BYTES = 8 << 20;
  private static final int MAX_SENDING_METADATA_BYTES = 128 << 20;
  private static final int MAX_LISTING_COUNT = 2;
  private static final Duration LISTING_QUEUE_TIMEOUT = Duration.ofSeconds(30);
  private final Catalog catalog;
  private final ObjectStore store;
  private final S3Credentials credentials;
  private final PositionDeleteFiles deleteFiles;
  private final LoadingCache<SnapshotKey, Map<String, MetadataFile>> manifests;
  private final LoadingCache<FileKey, ServedFooter> footers =
      Caffeine.newBuilder()
          .maximumWeight(FOOTER_CACHE_BYTES)
          .expireAfterAccess(Duration.ofMinutes(5))
          .weigher((FileKey _, ServedFooter footer) -> footer.bytes().capacity())
          .build(this::readFooter);

  /** Bounds the memory of responses, which hold one piece each. */
  private final Semaphore downloadSlots = new Semaphore(MAX_DOWNLOAD_COUNT);

  /** Bounds the requests that hold a list of all files or snapshots of a table. */
  private final Semaphore listingSlots = new Semaphore(MAX_LISTING_COUNT, true);

  /** Bounds the metadata files of running downloads, which the cache may have evicted. */
  private final ByteBudget sendingMetadata;

  private record FileKey(
      String path, long sizeBytes, Set<Integer> zonedFieldIds, Set<Integer> omittedFieldIds) {}

  private record SnapshotKey(
      long tableId, long minSnapshotId, long snapshotId, boolean isTableMetadata) {}

  public S3ReadHandler(Catalog catalog, ObjectStore store, S3Credentials credentials) {
    this(catalog, store, credentials, MAX_SENDING_METADATA_BYTES);
  }

  S3ReadHandler(
      Catalog catalog, ObjectStore store, S3Credentials credentials, int maxSendingMetadataBytes) {
    sendingMetadata = new ByteBudget(maxSendingMetadataBytes);
    this.catalog = catalog;
    this.store = store;
    this.credentials = credentials;
    deleteFiles = new PositionDeleteFiles(store);
    manifests =
        Caffeine.newBuilder()
            .maximumWeight(MANIFEST_CACHE_BYTES)
            .expireAfterAccess(Duration.ofMinutes(5))
            .weigher(
                (SnapshotKey _, Map<String, MetadataFile> files) ->
                    files.values().stream().mapToInt(MetadataFile::heapBytes).sum())
            .build(this::createMetadataFiles);
  }

  private Map<String, MetadataFile> createMetadataFiles(SnapshotKey key) throws IOException {
    acquireListingSlot();
    try (CatalogSnapshot snapshot = catalog.openSnapshot(key.snapshotId)) {
      TableSnapshot table =
          snapshot.findTable(key.tableId).orElseThrow(S3ReadHandler::createNoSuchKey);
      if (!key.isTableMetadata) {
        return Map.copyOf(
            Maps.transformValues(
                IcebergMetadata.createManifests(
                    table,
                    key.snapshotId,
                    path ->
                        key.minSnapshotId == 0
                            ? ""
                            : "-" + credentials.signFilePath(path, key.minSnapshotId),
                    deleteFiles),
                MetadataFile::wrapBytes));
      }
      Collection<SnapshotHistory.Entry> history =
          SnapshotHistory.listEntries(
              catalog, table, key.minSnapshotId, key.snapshotId, Clock.systemUTC());
      return Map.of(
          TableMetadataJson.FILE_NAME,
          MetadataFile.compressJson(
              TableMetadataJson.createMetadata(table.getDefinition(), history)));
    } finally {
      listingSlots.release();
    }
  }

  private void acquireListingSlot() {
    if (!Uninterruptibles.tryAcquireUninterruptibly(listingSlots, LISTING_QUEUE_TIMEOUT)) {
      throw new HttpFailure(
          503, "SlowDown", "Too many requests for metadata: maxListingCount=" + MAX_LISTING_COUNT);
    }
  }

  private boolean containsFile(TableSnapshot table, String path) {
    acquireListingSlot();
    try {
      return table.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
          .anyMatch(file -> file.path().equals(path));
    } finally {
      listingSlots.release();
    }
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try {
      serveObject(exchange);
    } catch (HttpFailure failure) {
      sendError(exchange, failure.getStatus(), failure.getCode(), failure);
    } catch (LogLakeException failure) {
      switch (failure.getErrorCode()) {
        case SNAPSHOT_EXPIRED -> sendError(exchange, 404, "NoSuchKey", failure);
        case UNAVAILABLE, OVERLOADED -> sendError(exchange, 503, "ServiceUnavailable", failure);
        default -> sendError(exchange, 400, "InvalidRequest", failure);
      }
    }
  }

  private static void sendError(HttpExchange exchange, int status, String code, Exception failure)
      throws IOException {
    if (exchange.getResponseCode() > 0) {
      // The connection closes short of Content-Length, so the client sees the failure.
      throw new IOException(failure);
    }
    exchange.getResponseHeaders().remove("Content-Range");
    String body =
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>%s</Code><Message>%s</Message></Error>"
            .formatted(
                code, XmlEscapers.xmlContentEscaper().escape(String.valueOf(failure.getMessage())));
    Responses.sendBody(exchange, status, "application/xml", body.getBytes(StandardCharsets.UTF_8));
  }

  private void serveObject(HttpExchange exchange) throws IOException {
    S3Credentials.KeyScope scope = credentials.authenticateRequest(exchange);
    long tableId = scope.tableId();
    if (!Responses.isRead(exchange)) {
      throw new HttpFailure(403, "AccessDenied", "The S3 endpoint is read-only");
    }
    Matcher key = KEY.matcher(exchange.getRequestURI().getPath());
    if (!key.matches()) {
      throw createNoSuchKey();
    }
    if (Long.parseLong(key.group("tableId")) != tableId) {
      throw new HttpFailure(403, "AccessDenied", "The access key is for another table");
    }
    TableSnapshot table = getLatestTable(tableId);
    long minSnapshotId = scope.owner().getFirstReadableSnapshotId(table);
    if (key.group("deletesSnapshotId") != null) {
      sendContent(exchange, MetadataFile.wrapBytes(createDeleteFile(tableId, key)));
      return;
    }
    if (key.group("path") != null) {
      checkNotErased(table, key.group("path"), key.group("signature"), minSnapshotId);
      sendDataFile(
          exchange,
          new FileKey(
              key.group("path"),
              Long.parseLong(key.group("size")),
              listZonedFieldIds(table),
              requireSameOmittedColumns(table, scope)));
      return;
    }
    long snapshotId = Long.parseLong(key.group("snapshotId"));
    if (snapshotId < minSnapshotId) {
      throw new HttpFailure(
          403,
          "AccessDenied",
          "A restricted user cannot read a snapshot before the last DELETE or TRUNCATE: minSnapshotId="
              + minSnapshotId);
    }
    boolean isTableMetadata = key.group("name").equals(TableMetadataJson.FILE_NAME);
    MetadataFile content =
        manifests
            .get(new SnapshotKey(tableId, minSnapshotId, snapshotId, isTableMetadata))
            .get(key.group("name"));
    if (content == null) {
      throw createNoSuchKey();
    }
    sendContent(exchange, content);
  }

  /** The file has only positions, so every reader of the table may have that of any snapshot. */
  private byte[] createDeleteFile(long tableId, Matcher key) {
    try (CatalogSnapshot snapshot =
        catalog.openSnapshot(Long.parseLong(key.group("deletesSnapshotId")))) {
      String path = key.group("path");
      DeletionVector vector =
          snapshot
              .findTable(tableId)
              .map(table -> table.getKeyState().deletionVectors().get(path))
              .orElseThrow(S3ReadHandler::createNoSuchKey);
      String signature = key.group("signature") == null ? "" : "-" + key.group("signature");
      return deleteFiles.getContent(
          vector,
          IcebergMetadata.getDataLocation(
              tableId, Long.parseLong(key.group("size")), signature, path));
    }
  }

  private void sendContent(HttpExchange exchange, MetadataFile content) throws IOException {
    if (!sendingMetadata.tryReserve(content.heapBytes())) {
      throw new HttpFailure(
          503,
          "SlowDown",
          "Too many downloads of large metadata: sizeBytes=" + content.sizeBytes());
    }
    try {
      sendRange(exchange, content.sizeBytes(), content.reader());
    } finally {
      sendingMetadata.release(content.heapBytes());
    }
  }

  /**
   * Refuses a file that may hold deleted rows. The signature saves a search of the table's files,
   * and admits those that compaction has replaced since.
   */
  private void checkNotErased(
      TableSnapshot latest, String path, @Nullable String signature, long minSnapshotId) {
    if (minSnapshotId > 0
        && latest.getKeyState().deletionVectors().get(path) instanceof DeletionVector vector
        && vector.isErasure()) {
      throw new HttpFailure(
          403,
          "AccessDenied",
          "A restricted user cannot read a file that still has the rows of a DELETE; load the table again");
    }
    if (minSnapshotId > 0
        && !MessageDigest.isEqual(
            credentials.signFilePath(path, minSnapshotId).getBytes(StandardCharsets.UTF_8),
            Objects.requireNonNullElse(signature, "").getBytes(StandardCharsets.UTF_8))
        && !containsFile(latest, path)) {
      throw new HttpFailure(
          403,
          "AccessDenied",
          "A restricted user cannot read a file from before the last DELETE or TRUNCATE: minSnapshotId="
              + minSnapshotId);
    }
  }

  /** A client whose schema still has an omitted column would read it as NULL. */
  private static Set<Integer> requireSameOmittedColumns(
      TableSnapshot latest, S3Credentials.KeyScope scope) {
    Set<Integer> fieldIds = scope.owner().listOmittedFieldIds(latest.getDefinition());
    if (fieldIds.size() != scope.omittedColumnCount()) {
      throw new HttpFailure(
          403,
          "AccessDenied",
          "The access key is older than a DROP COLUMN or a change of its user's role; load the table again");
    }
    return fieldIds;
  }

  private TableSnapshot getLatestTable(long tableId) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow(S3ReadHandler::createNoSuchKey);
    }
  }

  private static Set<Integer> listZonedFieldIds(TableSnapshot table) {
    return table.getDefinition().schema().columns().stream()
        .filter(column -> column.type().withTimeZone())
        .map(Column::fieldId)
        .collect(Collectors.toUnmodifiableSet());
  }

  private void sendDataFile(HttpExchange exchange, FileKey file) throws IOException {
    sendRange(
        exchange,
        file.sizeBytes,
        range -> {
          ServedFooter footer = footers.get(file);
          byte[] content = readRange(file, range);
          footer.rewriteContent(content, range.offset());
          return content;
        });
  }

  private ServedFooter readFooter(FileKey file) throws IOException {
    ServedFooter footer =
        ServedFooter.readFooter(
            file.sizeBytes,
            file.zonedFieldIds,
            file.omittedFieldIds,
            range -> readRange(file, range));
    if (footer == null) {
      throw createNoSuchKey();
    }
    return footer;
  }

  private byte[] readRange(FileKey file, ByteRange range) {
    return Futures.await(store.readRanges(file.path, List.of(range), ReadPriority.BACKGROUND))
        .getFirst();
  }

  private void sendRange(HttpExchange exchange, long sizeBytes, Function<ByteRange, byte[]> reader)
      throws IOException {
    Matcher range =
        RANGE.matcher(
            Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Range"), ""));
    boolean isPartial = range.matches();
    long start =
        !isPartial
            ? 0
            : range.group("suffix") == null
                ? Long.parseLong(range.group("first"))
                : Math.max(0, sizeBytes - Long.parseLong(range.group("suffix")));
    long end =
        isPartial && range.group("last") != null
            ? Math.min(sizeBytes, Long.parseLong(range.group("last")) + 1)
            : sizeBytes;
    if (start >= end) {
      throw new HttpFailure(
          416, "InvalidRange", "The range is outside the object: sizeBytes=" + sizeBytes);
    }
    if (isPartial) {
      exchange
          .getResponseHeaders()
          .set("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + sizeBytes);
    }
    exchange.getResponseHeaders().set("Accept-Ranges", "bytes");
    exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 1970 00:00:00 GMT");
    if (!downloadSlots.tryAcquire()) {
      throw new HttpFailure(
          503, "SlowDown", "Too many downloads: maxDownloadCount=" + MAX_DOWNLOAD_COUNT);
    }
    try {
      // The first read comes before the headers, so that a missing object is an error response.
      byte[] piece =
          reader.apply(
              new ByteRange(
                  start,
                  exchange.getRequestMethod().equals("HEAD")
                      ? 1
                      : (int) Math.min(PIECE_BYTES, end - start)));
      if (Responses.sendHeaders(
          exchange, isPartial ? 206 : 200, "application/octet-stream", end - start)) {
        exchange.getResponseBody().write(piece);
        for (long offset = start + PIECE_BYTES; offset < end; offset += PIECE_BYTES) {
          exchange
              .getResponseBody()
              .write(
                  reader.apply(new ByteRange(offset, (int) Math.min(PIECE_BYTES, end - offset))));
        }
      }
    } finally {
      downloadSlots.release();
    }
  }

  private static HttpFailure createNoSuchKey() {
    return new HttpFailure(404, "NoSuchKey", "The key does not exist");
  }
}
