package io.loglake.compaction;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.FileSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.core.table.DataFile;
import java.time.Duration;
import java.util.List;

/** The settings of compaction and retention; see docs/internals/compaction.md. */
public record CompactionSettings(
    long targetFileBytes, Duration level0Delay, Duration level1Delay, int mergeFactor) {
  public static final Setting<Boolean> ENABLED =
      Setting.ofBoolean(
          "compaction.enabled", "true", "Whether this writer plans compaction and retention.");
  public static final Setting<Duration> LEVEL_0_DELAY =
      Setting.ofDuration(
          "compaction.level0_delay",
          "60s",
          "The longest time that a level-0 file waits for others to merge with. Quiet tables wait up to 17 times as long.");
  public static final Setting<Duration> LEVEL_1_DELAY =
      Setting.ofDuration(
          "compaction.level1_delay",
          "1h",
          "The longest time that a level-1 file waits for others to merge with.");
  public static final Setting<Integer> MERGE_FACTOR =
      Setting.ofInteger(
          "compaction.merge_factor",
          "32",
          "A merge starts without delay at this many level-1 files, or at level-0 files of this many times the target size; 2 to 256.");
  public static final List<Setting<?>> SETTINGS =
      List.of(ENABLED, FileSettings.TARGET_FILE_SIZE, LEVEL_0_DELAY, LEVEL_1_DELAY, MERGE_FACTOR);

  /** A task holds its output twice while it assembles the file, and as much again in inputs. */
  private static final int TASK_HEAP_FACTOR = 4;

  private static final long MIN_FITTED_FILE_BYTES = 8 << 20;
  private static final int MIN_INPUT_LIMIT = 32;
  private static final int MAX_INPUT_LIMIT = 128;

  public CompactionSettings {
    if (targetFileBytes < 16 << 10
        || targetFileBytes > 512 << 20
        || mergeFactor < 2
        || mergeFactor > 256) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Expected %s from 16KiB to 512MiB and %s from 2 to 256: size=%d, factor=%d"
              .formatted(
                  FileSettings.TARGET_FILE_SIZE.key(),
                  MERGE_FACTOR.key(),
                  targetFileBytes,
                  mergeFactor));
    }
  }

  public static CompactionSettings parse(Settings settings) {
    return new CompactionSettings(
        settings.get(FileSettings.TARGET_FILE_SIZE),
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

  /** Returns the size below which rows are not worth dividing for pruning or for locality. */
  static long computeMinSplitBytes(long targetFileBytes) {
    return targetFileBytes / 16;
  }

  /** Returns the time after midnight by which the previous day's punctual rows are at level 2. */
  Duration getDayCloseDelay() {
    return level1Delay.multipliedBy(2);
  }

  /** Lowers the target size until one task fits {@code heapBytes}. */
  CompactionSettings fitToHeap(long heapBytes) {
    return new CompactionSettings(
        Math.min(targetFileBytes, Math.max(MIN_FITTED_FILE_BYTES, heapBytes / TASK_HEAP_FACTOR)),
        level0Delay,
        level1Delay,
        mergeFactor);
  }

  /** The limits on a task's inputs have a minimum, which a lower target size does not reduce. */
  long getTaskHeapBytes() {
    return TASK_HEAP_FACTOR * Math.max(targetFileBytes, MergeInputs.MIN_HEAP_LIMIT_BYTES);
  }

  /**
   * Returns the most inputs of one task, which holds a decoded page and the dictionaries of each.
   */
  int getMaxInputCount() {
    return Math.clamp(targetFileBytes >> 20, MIN_INPUT_LIMIT, MAX_INPUT_LIMIT);
  }

  long getMaxJobBytes() {
    return targetFileBytes * mergeFactor;
  }
}
