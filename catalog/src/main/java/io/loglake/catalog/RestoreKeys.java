package io.loglake.catalog;

/** The keys of the properties by which a restore informs writers and imports. */
public final class RestoreKeys {
  /**
   * Exists if every restore in the catalog's history was into the cluster of its backup, or the
   * operator has adopted the topics since.
   */
  public static final String ORIGINAL_CLUSTER_KEY = "restore/original_cluster";

  /** Exists if the last restore passed over a newer backup, and so may have undone DDL. */
  public static final String OLDER_BACKUP_KEY = "restore/older_backup";

  private RestoreKeys() {}

  /**
   * Returns the key under which a restore that omitted files of the table keeps a copy of the
   * import state {@code stateKey}. The rows of that import may have been in those files.
   */
  public static String getOmittedImportKey(String stateKey) {
    return stateKey.replaceFirst("^(ingest/table/\\d+/import[^/_]*)/", "$1_omitted/");
  }
}
