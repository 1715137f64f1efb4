package io.loglake.compaction;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.table.DataFile;
import java.time.Duration;
import java.util.List;

/** The settings of compaction and retention; see docs/compaction.md. */
public record CompactionSettings(
    long targetFileBytes, Duration level0Delay, Duration level1Delay, int mergeFactor) {
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean(
          "compaction.enabled", "true", "Whether this writer plans compaction and retention.");
  public static final Setting<Long> TARGET_FILE_SIZE =
      Setting.ofBytes(
          "compaction.target_file_size",
          "128MiB",
          "Compacted files have between half of this size and this size; at most 512MiB.");
  public static final Setting<Duration> LEVEL_0_DELAY =
      Setting.ofDuration(
          "compaction.level0_delay",
          "60s",
          "The longest time that a level-0 file waits for others to merge with.");
  public static final Setting<Duration> LEVEL_1_DELAY =
      Setting.ofDuration(
          "compaction.level1_delay",
          "1h",
          "The longest time that a level-1 file waits for others to merge with.");
  public static final Setting<Integer> MERGE_FACTOR =
      Setting.ofInteger(
          "compaction.merge_factor",
          "32",
          "A merge starts without delay once its input fills this many files of the target size; 2 to 256.");
  public static final List<Setting<?>> SETTINGS =
      List.of(ENABLED, TARGET_FILE_SIZE, LEVEL_0_DELAY, LEVEL_1_DELAY, MERGE_FACTOR);

  public CompactionSettings {
    if (targetFileBytes < 16 << 10
        || targetFileBytes > 512 << 20
        || mergeFactor < 2
        || mergeFactor > 256) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Expected %s from 16KiB to 512MiB and %s from 2 to 256: size=%d, factor=%d"
              .formatted(TARGET_FILE_SIZE.key(), MERGE_FACTOR.key(), targetFileBytes, mergeFactor));
    }
  }

  public static CompactionSettings parse(Settings settings) {
    return new CompactionSettings(
        settings.get(TARGET_FILE_SIZE),
        settings.get(LEVEL_0_DELAY),
        settings.get(LEVEL_1_DELAY),
        settings.get(MERGE_FACTOR));
  }

  /**
   * Returns whether {@code file} is so far below the target size that it is merged at any level.
   */
  boolean isSmall(DataFile file) {
    return file.sizeBytes() < targetFileBytes / 3;
  }

  long getMaxJobBytes() {
    return targetFileBytes * mergeFactor;
  }
}
