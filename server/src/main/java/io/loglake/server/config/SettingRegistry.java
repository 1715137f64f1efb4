package io.loglake.server.config;

import io.loglake.blob.BlobService;
import io.loglake.catalog.CatalogSettings;
import io.loglake.compaction.CompactionService;
import io.loglake.core.config.LdapSettings;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.ingest.IngestSettings;
import io.loglake.query.QueryService;
import io.loglake.rpc.RpcOptions;
import io.loglake.s3.S3ObjectStore;
import io.loglake.sql.SqlService;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The settings of all modules. */
public final class SettingRegistry {
  private static final SortedMap<String, Setting<?>> SETTINGS_BY_KEY =
      Collections.unmodifiableSortedMap(
          new TreeMap<>(
              Stream.of(
                      // One list a line.
                      NodeSettings.SETTINGS,
                      ServerSettings.SETTINGS,
                      LdapSettings.SETTINGS,
                      RpcOptions.SETTINGS,
                      BlobService.SETTINGS,
                      S3ObjectStore.SETTINGS,
                      CatalogSettings.SETTINGS,
                      IngestSettings.SETTINGS,
                      CompactionService.SETTINGS,
                      QueryService.SETTINGS,
                      SqlService.SETTINGS)
                  .flatMap(List::stream)
                  .distinct()
                  .collect(
                      Collectors.<Setting<?>, String, Setting<?>>toMap(
                          Setting::key, setting -> setting))));

  private SettingRegistry() {}

  public static SortedMap<String, Setting<?>> getSettingsByKey() {
    return SETTINGS_BY_KEY;
  }
}
