package io.loglake.server.postgres;

/** Finds the rows in a {@link CopyBuffer}, whose data may end anywhere. */
interface CopySplitter {
  /** Adds the rows that the data has completed since the last call. */
  void splitRows();

  /** Handles the end of the data. */
  void finishRows();
}
