package io.loglake.ingest.json;

import com.google.common.collect.Maps;
import io.loglake.core.table.Column;
import io.loglake.ingest.json.ColumnMatcher.Precedence;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the field names of records to columns. It remembers which names followed each name, so
 * that with any stable field order a name costs two word comparisons and no hashing.
 */
final class FieldNames {
  private static final int MAX_CACHED_NAMES = 4096;
  private static final int MAX_CACHED_NAME_BYTES = 256;
  private static final int INLINE_BYTES = 2 * Long.BYTES;
  private static final int CACHE_SLOT_COUNT = 2 * MAX_CACHED_NAMES;

  private final ColumnMatcher columnMatcher;
  private final Map<Column, ColumnBuffer> buffersByColumn;
  private final Map<String, PathTree> pathsByFieldName;
  private final @Nullable Field[] cache = new Field[CACHE_SLOT_COUNT];
  private int cachedCount;

  /** The predecessor of a record's first field. */
  final Field recordStart = new Field(new byte[] {'{'}, null, Precedence.NAME, null);

  /** The source text from the end of one value to the start of the next, such as {@code ,"id":}. */
  static final class Field {
    final int length;
    final @Nullable ColumnBuffer column;
    final Precedence precedence;

    /** The columns with a PATH that starts at this field. */
    final @Nullable PathTree paths;

    /** The two fields that most recently followed this one. */
    @Nullable Field next;

    @Nullable Field alternateNext;

    private final byte[] text;
    private final long word0;
    private final long word1;
    private final long mask0;
    private final long mask1;

    private Field(
        byte[] text,
        @Nullable ColumnBuffer column,
        Precedence precedence,
        @Nullable PathTree paths) {
      this.paths = paths;
      this.text = text;
      length = text.length;
      this.column = column;
      this.precedence = precedence;
      byte[] words = Arrays.copyOf(text, INLINE_BYTES);
      byte[] masks = new byte[INLINE_BYTES];
      Arrays.fill(masks, 0, Math.min(text.length, INLINE_BYTES), (byte) -1);
      word0 = JsonScanner.readWord(words, 0);
      word1 = JsonScanner.readWord(words, 8);
      mask0 = JsonScanner.readWord(masks, 0);
      mask1 = JsonScanner.readWord(masks, 8);
    }

    /** Returns this field with the text that it has after another field. */
    Field replaceBraceWithComma() {
      byte[] newText = text.clone();
      newText[0] = ',';
      return new Field(newText, column, precedence, paths);
    }

    /** Returns the columns that this field can set. */
    Stream<ColumnBuffer> streamColumns() {
      return Stream.concat(
          Stream.ofNullable(column), Stream.ofNullable(paths).flatMap(PathTree::streamColumns));
    }

    boolean hasSameText(Field other) {
      return Arrays.equals(text, other.text);
    }

    /** The text has no zero byte, so it never matches across the end of a record. */
    boolean matches(byte[] bytes, int position) {
      long difference =
          ((JsonScanner.readWord(bytes, position) ^ word0) & mask0)
              | ((JsonScanner.readWord(bytes, position + Long.BYTES) ^ word1) & mask1);
      return difference == 0
          && (length <= INLINE_BYTES
              || (position + length <= bytes.length
                  && Arrays.equals(text, 0, length, bytes, position, position + length)));
    }
  }

  FieldNames(
      List<ColumnBuffer> columns,
      ColumnMatcher columnMatcher,
      Map<String, PathTree> pathsByFieldName) {
    this.columnMatcher = columnMatcher;
    this.pathsByFieldName = pathsByFieldName;
    buffersByColumn = Maps.uniqueIndex(columns, buffer -> buffer.column);
  }

  /**
   * Returns the field whose source text is {@code scanner.bytes[start..end)} and whose name the
   * scanner scanned last, and records it as a successor of {@code previous}.
   */
  Field resolveField(Field previous, JsonScanner scanner, int start, int end) {
    if (end - start > MAX_CACHED_NAME_BYTES) {
      return createField(scanner, start, end);
    }
    byte[] bytes = scanner.bytes;
    int hash = 0;
    for (int position = start; position < end; position++) {
      hash = (hash + bytes[position]) * 0x9e3779b1;
    }
    int slot = (hash >>> 16) & (CACHE_SLOT_COUNT - 1);
    Field field = cache[slot];
    while (field != null && !field.matches(bytes, start)) {
      slot = (slot + 1) & (CACHE_SLOT_COUNT - 1);
      field = cache[slot];
    }
    if (field == null) {
      field = createField(scanner, start, end);
      if (cachedCount == MAX_CACHED_NAMES) {
        clearCache();
        return field;
      }
      cache[slot] = field;
      cachedCount++;
    }
    previous.alternateNext = previous.next;
    previous.next = field;
    return field;
  }

  /** Returns the field of a schema, which has no source text. */
  Field matchName(String name) {
    return createField(name, new byte[0]);
  }

  private void clearCache() {
    Arrays.fill(cache, null);
    cachedCount = 0;
    recordStart.next = null;
    recordStart.alternateNext = null;
  }

  private Field createField(JsonScanner scanner, int start, int end) {
    return createField(scanner.getString(), Arrays.copyOfRange(scanner.bytes, start, end));
  }

  private Field createField(String name, byte[] text) {
    ColumnMatcher.Match match = columnMatcher.findMatch(name);
    return new Field(
        text,
        match == null ? null : buffersByColumn.get(match.column()),
        match == null ? Precedence.NAME : match.precedence(),
        pathsByFieldName.get(name));
  }
}
