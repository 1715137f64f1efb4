package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateSplit;
import io.loglake.scan.aggregate.TopGroupFilter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the groups in the partial rows of a stage rank for a top-N.
 *
 * @param keyTypes the types of the leading columns, which identify a group
 * @param isNullGreatest whether a group whose measure is NULL ranks first
 * @param filteredCountColumn if present, a NULL ranks first only where this column, a count of the
 *     rows that pass the FILTER clause of the measure, is not 0
 * @param topGroupCount the number of groups that the top-N keeps or skips
 */
public record Ranking(
    List<DataType> keyTypes,
    AggregateSplit.Measure measure,
    boolean isNullGreatest,
    @Nullable Integer filteredCountColumn,
    int topGroupCount) {
  /**
   * Converts a ranking of the output of {@code split} to one of its partial rows. Returns null
   * unless they add up to its columns.
   */
  @Nullable Ranking tryMapToPartialRows(AggregateSplit split) {
    Integer countColumn =
        filteredCountColumn == null
            ? null
            : split.findMeasure(filteredCountColumn).orElseThrow().column();
    return split
        .findMeasure(measure.column())
        .map(partial -> new Ranking(keyTypes, partial, isNullGreatest, countColumn, topGroupCount))
        .orElse(null);
  }

  TopGroupFilter.NullRank getNullRank() {
    return !isNullGreatest
        ? TopGroupFilter.NullRank.LAST
        : filteredCountColumn == null
            ? TopGroupFilter.NullRank.FIRST
            : TopGroupFilter.NullRank.FIRST_IF_FILTERED;
  }

  /** Returns how many groups the coordinator computes exactly. */
  public int getCandidateCount() {
    return 4 * topGroupCount + 48;
  }

  /** Returns the candidate counts of the successive attempts that need another scan. */
  public List<Integer> listScannedCandidateCounts() {
    return IntStream.iterate(
            topGroupCount + topGroupCount / 2 + 8,
            count -> count <= 4 * getBoundCount(true),
            count -> 2 * count)
        .boxed()
        .toList();
  }

  /**
   * Returns how many groups get a bound of their own in the reply of a task. If it {@code
   * lacksRows}, too few would waste a scan.
   */
  public int getBoundCount(boolean lacksRows) {
    return (lacksRows ? 8 : 2) * getCandidateCount();
  }

  /** Returns the number of rows up to which returning them costs less than a second round. */
  public int getMaxInlineRowCount() {
    return 1024 + 4 * getBoundCount(false);
  }
}
