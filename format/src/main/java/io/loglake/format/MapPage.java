package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ParquetSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * One page of a map column, from which the values of single keys are read without building maps. A
 * page has a <i>level</i> for each entry and for each NULL or empty map. Not thread-safe.
 */
public final class MapPage {
  private final FetchedChunk.Page page;
  private final int levelCount;

  /**
   * Bitmaps of the levels that start a row or follow the last, are an entry, and have a value that
   * is not NULL.
   */
  private final PresenceBitmap rowStarts;

  private final PresenceBitmap entries;
  private final PresenceBitmap presentValues;
  private final int entryCount;

  /** The page's keys, or the dictionary of {@link #encodedKeys}. */
  private final BytesVector keys;

  /** The bit width and the encoded dictionary codes of the keys, if they use the dictionary. */
  private final byte @Nullable [] encodedKeys;

  /** The results of {@link #findCode}, which the pages of one dictionary share. */
  private final Map<String, Integer> codeByKey;

  private final ColumnVector values;

  private final int[] matchedValues;

  /** Takes over the arrays of {@code unused}. */
  MapPage(
      FetchedChunk keyChunk, FetchedChunk valueChunk, @Nullable MapPage unused, PageCodec codec) {
    page = keyChunk.pages().getFirst();
    PageCodec.Page content = page.decompress(codec);
    ByteSource body = content.body();
    levelCount = content.header().getData_page_header().getNum_values();
    rowStarts = PresenceBitmap.matchLevels(body, 1, 0, levelCount);
    rowStarts.setBits(levelCount, 1, 1);
    entries = matchMaxLevels(body, keyChunk);
    entryCount = entries.countValues(levelCount);
    if (page.getEncoding() == Encoding.RLE_DICTIONARY) {
      keys = Objects.requireNonNull(keyChunk.dictionary()).get();
      encodedKeys =
          Arrays.copyOfRange(
              body.getArray(),
              body.getPosition(),
              content.header().getUncompressed_page_size() + ByteSink.PADDING_BYTES);
    } else {
      keys = TextCodec.decode(page.getEncoding(), body, entryCount, null, codec);
      encodedKeys = null;
    }
    codeByKey = unused != null && unused.keys.equals(keys) ? unused.codeByKey : new HashMap<>();

    FetchedChunk.Page valuePage = valueChunk.pages().getFirst();
    body = valuePage.decompress(codec).body();
    // The repetition levels equal those of the keys.
    body.advance(body.readInt());
    presentValues = matchMaxLevels(body, valueChunk);
    values =
        valueChunk.decodeValues(
            valuePage,
            body,
            presentValues.countValues(levelCount),
            unused == null ? null : unused.values,
            codec);

    matchedValues =
        FetchedChunk.reuseInts(unused == null ? null : unused.matchedValues, page.rowCount());
  }

  /**
   * Returns the value of {@code key} in each selected row, or null if a map has that key twice. The
   * result is valid until the next call.
   */
  public @Nullable DensePage tryReadValues(String key) {
    PresenceBitmap matches = matchKeys(key).expandTo(entries, levelCount);
    if (findRows(matches).countValues(page.rowCount()) < matches.countValues(levelCount)) {
      return null;
    }
    matches.intersect(presentValues);
    PresenceBitmap rows = findRows(matches);
    int count = listValues(matches.getWords(), presentValues.getWords(), matchedValues);
    if (page.isFullySelected()) {
      return new DensePage(
          gatherValues(count), count == page.rowCount() ? null : rows.getWords(), page.rowCount());
    }
    int[] indexes = new int[RowRange.countRows(page.rows())];
    FetchedChunk.spreadCodes(page, rows, matchedValues, indexes, 0);
    return DensePage.of(values.gather(indexes, indexes.length));
  }

  private PresenceBitmap matchMaxLevels(ByteSource body, FetchedChunk chunk) {
    int level = chunk.maxDefinitionLevel();
    return PresenceBitmap.matchLevels(body, ParquetSchema.getLevelBits(level), level, levelCount);
  }

  /** Returns a bitmap of the entries with {@code key}. */
  private PresenceBitmap matchKeys(String key) {
    if (encodedKeys != null) {
      int code = codeByKey.computeIfAbsent(key, this::findCode);
      ByteSource source = new ByteSource(encodedKeys);
      return PresenceBitmap.matchValues(source, source.readByte(), code, entryCount);
    }
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    PresenceBitmap matches = new PresenceBitmap(entryCount);
    for (int entry = 0; entry < entryCount; entry++) {
      matches.setBits(entry, 1, isKey(entry, keyBytes) ? 1 : 0);
    }
    return matches;
  }

  /** Returns -1 if the dictionary lacks {@code key}. */
  private int findCode(String key) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    return IntStream.range(0, keys.size())
        .filter(code -> isKey(code, keyBytes))
        .findFirst()
        .orElse(-1);
  }

  private boolean isKey(int index, byte[] key) {
    return Arrays.equals(
        keys.bytes(), keys.offsets()[index], keys.offsets()[index + 1], key, 0, key.length);
  }

  /**
   * Returns the rows of {@code levels}. The result has fewer bits than {@code levels} if a row has
   * two.
   */
  private PresenceBitmap findRows(PresenceBitmap levels) {
    PresenceBitmap rows = new PresenceBitmap(page.rowCount());
    long carry = 0;
    for (int level = 0, row = 0; level < levelCount; level += Long.SIZE) {
      long lastLevels = rowStarts.getBits(level + 1, levelCount + 1);
      long matches = levels.getWords()[level >>> 6];
      // A match carries through the other levels of its row, which are ones, into the last level.
      long sum = ~lastLevels + matches + carry;
      carry = ((~lastLevels & matches) | ((~lastLevels | matches) & ~sum)) >>> 63;
      rows.setBits(row, Long.SIZE, Long.compress(sum, lastLevels));
      row += Long.bitCount(lastLevels);
    }
    return rows;
  }

  /**
   * Writes the index of each of {@code matches} among the {@code valueLevels}, and returns their
   * count.
   */
  private static int listValues(long[] matches, long[] valueLevels, int[] indexes) {
    int count = 0;
    for (int word = 0, firstIndex = 0;
        word < matches.length;
        firstIndex += Long.bitCount(valueLevels[word++])) {
      for (long bits = Long.compress(matches[word], valueLevels[word]);
          bits != 0;
          bits &= bits - 1) {
        indexes[count++] = firstIndex + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }

  private ColumnVector gatherValues(int count) {
    if (!(values instanceof DictionaryVector encoded)) {
      return values.gather(matchedValues, count);
    }
    int[] codes = encoded.codes();
    for (int index = 0; index < count; index++) {
      matchedValues[index] = codes[matchedValues[index]];
    }
    return new DictionaryVector(matchedValues, encoded.dictionary(), count);
  }
}
