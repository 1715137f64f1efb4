package io.loglake.core.config;

/** Settings of data files that both ingest and compaction apply. */
public final class FileSettings {
  public static final Setting<Long> TARGET_FILE_SIZE =
      Setting.ofBytes(
              "compaction.target_file_size",
              "128MiB",
              "Size of compacted files; at most 512MiB. A writer with little heap lowers it.")
          .requireRange("16KiB", "512MiB");

  private FileSettings() {}
}
