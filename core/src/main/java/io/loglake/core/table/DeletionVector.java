package io.loglake.core.table;

/**
 * An immutable object with the positions of all rows of one data file that are no longer part of
 * the table.
 *
 * @param rowCount the number of positions
 * @param fileRowCount the number of rows of the data file, deleted or not
 * @param erasureId positive if a DELETE requires the prompt removal of these rows from the file,
 *     and larger for a later DELETE; otherwise 0
 */
public record DeletionVector(
    String path, int sizeBytes, int rowCount, long fileRowCount, long erasureId) {
  public boolean isErasure() {
    return erasureId > 0;
  }

  public DeletionVector withErasureId(long newErasureId) {
    return new DeletionVector(path, sizeBytes, rowCount, fileRowCount, newErasureId);
  }
}
