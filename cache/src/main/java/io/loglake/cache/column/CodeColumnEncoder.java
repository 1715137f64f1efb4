package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.dictionary.DictionaryEncoder;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.format.DensePage;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Lays out dictionary codes as a {@link FixedColumn}. */
public final class CodeColumnEncoder implements AutoCloseable {
  private final ValueDictionary dictionary;
  private final DictionaryEncoder encoder;

  private final InputIntegers codes;

  /** {@code inputRowCount} is the total size of all parts. */
  public CodeColumnEncoder(ValueDictionary dictionary, int inputRowCount) {
    this.dictionary = dictionary;
    encoder = new DictionaryEncoder(dictionary);
    codes = new InputIntegers(1, inputRowCount);
  }

  /**
   * Returns null if the dictionary is full. {@code inputRowCount} is the total size of {@code
   * parts}.
   */
  static @Nullable Block tryEncodeParts(
      Iterable<DensePage> parts, int inputRowCount, RowMapping rows, ValueDictionary dictionary) {
    if (dictionary.isFull()) {
      return null;
    }
    try (CodeColumnEncoder encoder = new CodeColumnEncoder(dictionary, inputRowCount)) {
      for (Iterator<DensePage> iterator = parts.iterator();
          !dictionary.isFull() && iterator.hasNext(); ) {
        encoder.addPart(iterator.next());
      }
      return encoder.tryBuildBlock(rows);
    }
  }

  public void addPart(DensePage part) {
    codes.addIntegers(part, encoder.encodePart(part));
  }

  /**
   * Encodes the codes at the positions of {@code rows}, or returns null if the dictionary is full.
   */
  public @Nullable Block tryBuildBlock(RowMapping rows) {
    if (!dictionary.tryPublishCodes()) {
      return null;
    }
    return new FixedColumnBuilder(codes, 0, FixedColumnSections.computeCodeBits(dictionary), rows)
        .buildCodes(encoder.getCodeSample());
  }

  @Override
  public void close() {
    codes.close();
  }
}
