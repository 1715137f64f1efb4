package io.loglake.importer;

import io.loglake.core.table.TableDefinition;

/** A file whose records were counted and checked against a table. */
sealed interface ImportFile permits CheckedFile, ParquetImportFile {
  InputFile getInput();

  int getRecordCount();

  /** Returns the SHA-256 digest of the bytes, after decompression of a text file. */
  String getDigest();

  boolean isRejected(int recordIndex);

  /**
   * Returns whether a row of the first {@code prefixRecordCount} records would differ if the
   * directory {@code name} had {@code otherValue}.
   */
  boolean dependsOnDirectory(
      TableDefinition table, String name, String otherValue, int prefixRecordCount);

  /** Offers the records to {@code sink} in order. */
  void loadRecords(TableDefinition table, Sink sink);

  /** Selects the records that an {@link ImportState} lacks. */
  interface Sink {
    /** Returns false if no record from {@code startIndex} to {@code endIndex} need be offered. */
    boolean mayAcceptRecords(int startIndex, int endIndex);

    /** Returns the part for the next records. It may first commit all records accepted so far. */
    ImportPart openPart();

    /** Returns whether the caller must add the record to the open part, as a row or as rejected. */
    boolean acceptRecord(int index);
  }
}
