package io.loglake.importer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import com.google.common.hash.Hashing;
import io.loglake.core.Json;
import java.io.IOException;
import java.util.List;

/**
 * Recognizes every truncated copy of a record without storing its text. The cell that is truncated
 * is compared by length only, because an exact prefix test would reveal it one byte at a time.
 *
 * @param mayBeTruncated false if the record's syntax shows that it is not the start of another
 * @param precedingHash covers everything in the file before the last cell
 * @param lastCellLength a JSON record counts as one cell
 */
record RecordOutline(boolean mayBeTruncated, long precedingHash, int lastCellLength) {
  /** A row that ends before its last cell is already an error. */
  static RecordOutline createForRow(long precedingHash, List<String> cells) {
    return new RecordOutline(
        true,
        hashCells(precedingHash, cells.subList(0, cells.size() - 1)),
        cells.getLast().length());
  }

  static RecordOutline createForJson(long precedingHash, byte[] record) {
    return new RecordOutline(isUnterminatedObject(record), precedingHash, record.length);
  }

  boolean mayBePrefixOf(RecordOutline other) {
    return mayBeTruncated
        && precedingHash == other.precedingHash
        && lastCellLength < other.lastCellLength;
  }

  private static long hashCells(long precedingHash, List<String> cells) {
    return Hashing.sha256()
        .newHasher()
        .putLong(precedingHash)
        .putUnencodedChars(RecordPrefixHasher.joinTexts(cells))
        .hash()
        .asLong();
  }

  private static boolean isUnterminatedObject(byte[] record) {
    try (JsonParser parser = Json.MAPPER.createNonBlockingByteArrayParser()) {
      ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(record, 0, record.length);
      JsonToken token = parser.nextToken();
      while (token != JsonToken.NOT_AVAILABLE && !parser.getParsingContext().inRoot()) {
        token = parser.nextToken();
      }
      return !parser.getParsingContext().inRoot();
    } catch (IOException _) {
      return false;
    }
  }
}
