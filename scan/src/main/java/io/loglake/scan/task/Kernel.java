package io.loglake.scan.task;

import io.loglake.core.table.Column;
import java.util.List;

/**
 * Computes a result from the splits that {@link KernelDriver} hands to it. It has no output before
 * {@link #finish}, so it can be abandoned at any point.
 *
 * @param <R> the result
 */
public interface Kernel<R> {
  /** Returns the columns that it may read, which a miss loads together. */
  List<Column> listColumns();

  /** Reads {@code split}, and keeps no reference to its blocks. It may close segments early. */
  void addSplit(Split split);

  /** Returns false once further splits cannot change the result. */
  default boolean needsSplits() {
    return true;
  }

  /** Returns whether another scan of the same files follows, which then counts them. */
  default boolean isPreliminary() {
    return false;
  }

  R finish();
}
