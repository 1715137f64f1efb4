package io.loglake.cache.stored;

import io.loglake.cache.dictionary.Repeats;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.dictionary.ValueTable;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.PageCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Numbers the values of one field from 1 while its file is written. Not thread-safe. */
final class SectionDictionary implements AutoCloseable {
  /** A node gives codes to no more integers than this either. */
  private static final int MAX_NUMBER_COUNT = ValueDictionary.SMALL_CODE_LIMIT - 1;

  private static final int MAX_TEXT_COUNT = 1 << 20;
  private static final long MAX_SIZE_BYTES = 32 << 20;

  private final ValueTable table;
  private final int maxSize;
  private final Repeats repeats = new Repeats();

  /** The entries of the file's own dictionary, and the code of each so far, or 0. */
  private @Nullable BytesVector fileEntries;

  private int[] codeByFileEntry = new int[0];

  /** Thrown when a field has too many distinct values. */
  static final class OverflowException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    OverflowException(int size) {
      super("A field has too many values for a dictionary: size=" + size, null, false, false);
    }
  }

  SectionDictionary(DataType type) {
    table = ValueTable.create(type, _ -> {});
    maxSize = type.isLongBacked() ? MAX_NUMBER_COUNT : MAX_TEXT_COUNT;
  }

  /** Returns the values of a result of {@link #encodeBlock}. */
  static ColumnVector decodeBlock(String path, byte[] block, boolean isText) {
    return PageCodec.decode(
        path,
        codec -> {
          ByteSource source = codec.readBlock(block, 0, block.length);
          int size = source.readVarInt();
          if (!isText) {
            long[] numbers = new long[size];
            Arrays.setAll(numbers, _ -> source.readZigZag());
            return new LongVector(numbers, null, size);
          }
          int[] offsets = new int[size + 1];
          for (int index = 0; index < size; index++) {
            offsets[index + 1] = offsets[index] + source.readVarInt();
          }
          int start = source.advance(offsets[size]);
          byte[] bytes = Arrays.copyOfRange(source.getArray(), start, source.getPosition());
          return new BytesVector(bytes, offsets, null, size);
        });
  }

  int getSize() {
    return table.getSize();
  }

  /** Returns the code of each of {@code values}, which has no NULL. */
  long[] encodeValues(ColumnVector values) {
    long[] codes = new long[values.size()];
    if (values instanceof DictionaryVector encoded) {
      int[] knownCodes = insertEntries(encoded);
      Arrays.setAll(codes, position -> knownCodes[encoded.codes()[position]]);
    } else if (codes.length > 0) {
      int count = repeats.findSequences(values);
      int[] starts = repeats.listStarts();
      int[] distinctCodes = insertValues(values.gather(starts, count));
      for (int index = 0; index < count; index++) {
        for (int position = starts[index]; position < starts[index + 1]; position++) {
          codes[position] = distinctCodes[index];
        }
      }
    }
    return codes;
  }

  byte[] encodeBlock() {
    int size = table.getSize();
    ColumnVector values = table.decodeCodes(IntStream.rangeClosed(1, size).toArray(), size);
    try (PageCodec codec = PageCodec.acquire()) {
      ByteSink sink = codec.startBody();
      sink.writeVarLong(size);
      if (values instanceof BytesVector text) {
        IntStream.range(0, size).map(text::getLength).forEach(sink::writeVarLong);
        sink.write(text.bytes(), 0, text.offsets()[size]);
      } else {
        Arrays.stream(((LongVector) values).values(), 0, size).forEach(sink::writeZigZag);
      }
      return codec.finishBlock();
    }
  }

  @Override
  public void close() {
    table.seal(0);
  }

  /** Inserts only the entries that rows have, and returns {@link #codeByFileEntry}. */
  @SuppressWarnings("ReferenceEquality")
  private int[] insertEntries(DictionaryVector values) {
    if (values.dictionary() != fileEntries) {
      fileEntries = values.dictionary();
      codeByFileEntry = new int[fileEntries.size()];
    }
    IntArrayList missing = new IntArrayList();
    for (int position = 0; position < values.size(); position++) {
      int entry = values.codes()[position];
      if (codeByFileEntry[entry] == 0) {
        codeByFileEntry[entry] = -1;
        missing.add(entry);
      }
    }
    int[] codes = insertValues(values.dictionary().gather(missing.elements(), missing.size()));
    for (int index = 0; index < codes.length; index++) {
      codeByFileEntry[missing.getInt(index)] = codes[index];
    }
    return codeByFileEntry;
  }

  private int[] insertValues(ColumnVector values) {
    int[] codes = table.insertValues(values, maxSize);
    if (codes == null || table.getSizeBytes() > MAX_SIZE_BYTES) {
      throw new OverflowException(table.getSize());
    }
    return codes;
  }
}
