package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateSplit;
import java.util.List;

/**
 * How the groups in the partial rows of a stage rank for a top-N.
 *
 * @param keyTypes the types of the leading columns, which identify a group
 * @param isNullGreatest whether a group whose measure is NULL ranks first
 * @param topGroupCount the number of groups that the top-N keeps or skips
 */
public record Ranking(
    List<DataType> keyTypes,
    AggregateSplit.Measure measure,
    boolean isNullGreatest,
    int topGroupCount) {

  /** Returns how many groups the coordinator computes exactly. */
  public int getCandidateCount() {
    return 4 * topGroupCount + 48;
  }

  /** Returns how many groups get a bound of their own in the reply of a task. */
  public int getBoundCount() {
    return 2 * getCandidateCount();
  }

  /** Returns the number of rows up to which returning them costs less than a second round. */
  public int getMaxInlineRowCount() {
    return 1024 + 4 * getBoundCount();
  }
}
