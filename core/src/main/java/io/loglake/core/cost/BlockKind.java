package io.loglake.core.cost;

/** The kinds of cached block that the {@link CostModel} distinguishes. */
public enum BlockKind {
  /** The runs of rows of one key, whose load sorts the segment. */
  RUNS,
  KEYS,
  /** The position of each row in its file. */
  SOURCE_ROWS,
  TIMES,
  /** Codes or packed integers. */
  NARROW_COLUMN,
  DOUBLE_COLUMN,
  /** An expression of stored columns, such as a map key. */
  DERIVED_COLUMN,
  /** Text without codes, or a whole map. */
  WIDE_COLUMN,
  /** The index that scans read in place of a wide text column. */
  TEXT_INDEX,
  /** Any other index, until a build of it has been measured. */
  INDEX
}
