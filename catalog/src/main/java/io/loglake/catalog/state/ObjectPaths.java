package io.loglake.catalog.state;

import io.loglake.core.storage.ObjectStore;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects that the catalog owns. A name holds the storage id, so that a catalog never
 * collects another catalog's objects, and the upload epoch, which fences late commits.
 */
public final class ObjectPaths {
  /** An object can be committed in its own upload epoch and in this many later ones. */
  public static final int COMMITTABLE_EPOCH_COUNT = 2;

  public static final String BACKUP_PREFIX = ObjectStore.CATALOG_PREFIX + "backups/";
  public static final String CLAIM_PREFIX = ObjectStore.CATALOG_PREFIX + "claims/";
  private static final Pattern TABLE_OBJECT =
      Pattern.compile(
          "tables/(\\w+)/(\\d{1,18})/(\\d{1,18})-\\w+\\.(?:parquet|manifest|deletions)");

  private ObjectPaths() {}

  /** The parts of the path of a data file, manifest or deletion vector. */
  public record TableObject(String storageId, long tableId, long uploadEpoch) {
    public boolean isFenced(long currentEpoch) {
      return uploadEpoch < currentEpoch - COMMITTABLE_EPOCH_COUNT;
    }
  }

  public static String getTablePrefix(String storageId) {
    return "tables/" + storageId + "/";
  }

  public static String createTablePath(
      CatalogState.Header header, long tableId, String extension, RandomGenerator random) {
    return getTablePrefix(header.storageId())
        + tableId
        + "/"
        + header.uploadEpoch()
        + "-"
        + createRandomId(random)
        + createRandomId(random)
        + "."
        + extension;
  }

  /** Returns 60 random bits as 12 characters. */
  public static String createRandomId(RandomGenerator random) {
    return Long.toString(random.nextLong() >>> 4 | 1L << 60, 32).substring(1);
  }

  public static Optional<TableObject> parseTablePath(String path) {
    Matcher matcher = TABLE_OBJECT.matcher(path);
    return matcher.matches()
        ? Optional.of(
            new TableObject(
                matcher.group(1),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3))))
        : Optional.empty();
  }
}
