package io.loglake.importer.parquet;

import java.util.Arrays;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;

/** Decodes one column chunk into {@link LeafValues} of a bounded size. */
final class LeafReader {
  /** Bounds the memory for a row that is far too large for a table. */
  private static final int MAX_ROW_BYTES = 256 << 20;

  private static final int SLOT_BYTES = 16;

  private final ParquetField leaf;
  private final ScalarType type;
  private final ValueCollector collector;
  private final ColumnReaderImpl reader;
  private long remainingSlotCount;

  LeafReader(ParquetFile file, int rowGroupIndex, ParquetField leaf) {
    this.leaf = leaf;
    SchemaElement element = leaf.element();
    type = ScalarType.of(element);
    collector = new ValueCollector(element.getType(), type);
    ChunkPageReader pages = new ChunkPageReader(file, file.getChunk(rowGroupIndex, leaf));
    remainingSlotCount = pages.getTotalValueCount();
    var typeName =
        element.getType() == Type.BYTE_ARRAY
            ? PrimitiveType.PrimitiveTypeName.BINARY
            : PrimitiveType.PrimitiveTypeName.valueOf(element.getType().name());
    reader =
        new ColumnReaderImpl(
            new ColumnDescriptor(
                new String[] {leaf.getName()},
                new PrimitiveType(
                    Repetition.OPTIONAL, typeName, element.getType_length(), leaf.getName()),
                leaf.repetitionLevel(),
                leaf.definitionLevel()),
            pages,
            collector,
            null);
  }

  boolean hasRemainingValues() {
    return remainingSlotCount > 0;
  }

  /** Reads {@code maxRowCount} rows, or stops after the row that reaches {@code maxBytes}. */
  LeafValues readRows(int maxRowCount, long maxBytes) {
    int[] rowStarts = new int[maxRowCount + 1];
    byte[] definitionLevels = new byte[maxRowCount];
    byte[] repetitionLevels = new byte[maxRowCount];
    int valueLevel = leaf.definitionLevel();
    int rowCount = 0;
    int slot = 0;
    long sizeBytes = 0;
    collector.startVector(maxRowCount);
    while (rowCount < maxRowCount && sizeBytes < maxBytes) {
      if (remainingSlotCount <= 0) {
        throw new InvalidParquetException("the column chunk has fewer rows than its row group");
      }
      long maxSizeBytes = sizeBytes + MAX_ROW_BYTES;
      do {
        if (slot == definitionLevels.length) {
          definitionLevels = Arrays.copyOf(definitionLevels, 2 * slot);
          repetitionLevels = Arrays.copyOf(repetitionLevels, 2 * slot);
        }
        int definitionLevel = reader.getCurrentDefinitionLevel();
        definitionLevels[slot] = (byte) definitionLevel;
        repetitionLevels[slot++] = (byte) reader.getCurrentRepetitionLevel();
        if (definitionLevel == valueLevel) {
          reader.writeCurrentValueToConverter();
        } else if (definitionLevel < valueLevel) {
          collector.addNull();
        } else {
          throw new InvalidParquetException("invalid definition level: " + definitionLevel);
        }
        reader.consume();
        sizeBytes = (long) SLOT_BYTES * slot + collector.getTextBytes();
        if (sizeBytes > maxSizeBytes) {
          throw new InvalidParquetException(
              "a value is over %d MiB".formatted(MAX_ROW_BYTES >> 20));
        }
      } while (--remainingSlotCount > 0 && reader.getCurrentRepetitionLevel() > 0);
      rowStarts[++rowCount] = slot;
    }
    return new LeafValues(
        type,
        Arrays.copyOf(rowStarts, rowCount + 1),
        definitionLevels,
        repetitionLevels,
        collector.finishVector());
  }
}
