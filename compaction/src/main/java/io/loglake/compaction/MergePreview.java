package io.loglake.compaction;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The decisions of compaction on file metadata alone, for tools that write a table directly in the
 * layout that compaction would give it.
 */
public final class MergePreview {
  /** Compaction never reads a file of this level. */
  public static final int FINAL_LEVEL = CompactionPolicy.DAILY_LEVEL;

  private final CompactionSettings settings;
  private final CompactionPolicy policy;
  private final int blobNodeCount;

  /**
   * A merge of {@code inputs}. Each of {@code parts} becomes files of its rows in {@code
   * mainTimes}, which are split at {@code timeBoundaries}. All other rows share one more file.
   */
  public record Merge(
      List<DataFile> inputs,
      int outputLevel,
      List<List<BucketRange>> parts,
      TimeRange mainTimes,
      List<Long> timeBoundaries) {}

  public MergePreview(CompactionSettings settings, int blobNodeCount) {
    this.blobNodeCount = blobNodeCount;
    this.settings = settings;
    policy = new CompactionPolicy(settings);
  }

  /** Returns whether {@code file} can ever be the input of a merge. */
  public boolean isCandidate(DataFile file) {
    return policy.isCandidate(file);
  }

  /**
   * Returns the next merge of a table that keeps receiving rows.
   *
   * @param sampleTimes returns the ascending times of a random sample of the rows of some files
   */
  public Optional<Merge> planMerge(
      Collection<DataFile> files,
      long wallMillis,
      ToLongFunction<DataFile> getAgeMillis,
      Function<List<DataFile>, long[]> sampleTimes) {
    List<CompactionPolicy.Candidate> candidates =
        files.stream()
            .map(file -> new CompactionPolicy.Candidate(file, getAgeMillis.applyAsLong(file)))
            .toList();
    return policy
        .planLevel0Merge(candidates)
        .or(
            () ->
                policy.planFinalMerge(
                    candidates, 0, DailyLayout.create(settings, wallMillis, blobNodeCount, null)))
        .map(
            plan ->
                new Merge(
                    plan.inputs(),
                    plan.outputLevel(),
                    plan.partitionBuckets(settings.targetFileBytes()),
                    plan.separatesOutliers(settings.targetFileBytes())
                        ? TimeSampler.computeMainTimes(sampleTimes.apply(plan.inputs()))
                        : TimeRange.ALL,
                    plan.computeTimeBoundaries(
                        settings.targetFileBytes(), () -> sampleTimes.apply(plan.inputs()))));
  }
}
