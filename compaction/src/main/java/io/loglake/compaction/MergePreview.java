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
  private final CompactionSettings settings;
  private final CompactionPolicy policy;

  /**
   * A merge of {@code inputs}. Each of {@code parts} becomes a file of its rows in {@code
   * mainTimes}. All other rows share one more file.
   */
  public record Merge(
      List<DataFile> inputs, int outputLevel, List<List<BucketRange>> parts, TimeRange mainTimes) {}

  public MergePreview(CompactionSettings settings) {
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
      ToLongFunction<DataFile> getAgeMillis,
      Function<List<DataFile>, long[]> sampleTimes) {
    List<CompactionPolicy.Candidate> candidates =
        files.stream()
            .map(file -> new CompactionPolicy.Candidate(file, getAgeMillis.applyAsLong(file)))
            .toList();
    return policy
        .planLevel0Merge(candidates)
        .or(() -> policy.planFinalMerge(candidates, 0))
        .map(
            plan ->
                new Merge(
                    plan.inputs(),
                    plan.outputLevel(),
                    BucketPartitioner.partitionBuckets(plan.inputs(), settings.targetFileBytes()),
                    plan.separatesOutliers(settings.targetFileBytes())
                        ? TimeSampler.computeMainTimes(sampleTimes.apply(plan.inputs()))
                        : TimeRange.ALL));
  }
}
