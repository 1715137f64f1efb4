package io.loglake.core.table;

/**
 * An immutable object with the positions of all rows of one data file that are no longer part of
 * the table.
 *
 * @param rowCount the number of positions
 * @param fileRowCount the number of rows of the data file, deleted or not
 * @param isErasure whether a DELETE requires the prompt removal of these rows from the file
 */
public record DeletionVector(
    String path, int sizeBytes, int rowCount, long fileRowCount, boolean isErasure) {
  public DeletionVector withErasure() {
    return new DeletionVector(path, sizeBytes, rowCount, fileRowCount, true);
  }
}
