package io.loglake.importer;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.RecordConverter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A text file whose records were counted and checked with the writers' own converter. */
final class CheckedFile implements ImportFile {
  private static final HashFunction LINE_NUMBER_HASH = Hashing.murmur3_128();

  private final InputFile input;
  private final BitSet rejectedIndexes = new BitSet();
  private final RecordPrefixHasher prefixHasher = new RecordPrefixHasher();
  private @Nullable String digest;
  private int recordCount;
  private long lineNumberHash;

  private CheckedFile(InputFile input) {
    this.input = input;
  }

  static CheckedFile checkFile(InputFile input, TableDefinition table, ImportReporter reporter) {
    CheckedFile file = new CheckedFile(input);
    RecordConverter converter = input.findLayout(table).createConverter(table);
    Hasher hasher = LINE_NUMBER_HASH.newHasher();
    input.readRecords(
        table,
        (record, canonicalRecord, lineNumber) -> {
          if (file.recordCount == Integer.MAX_VALUE) {
            throw input.createError("more than %d records; split it".formatted(file.recordCount));
          }
          hasher.putLong(lineNumber);
          file.prefixHasher.addRecord(canonicalRecord);
          // The record index stands in for the partition, and the line number for the offset.
          converter.addRecord(record, 0, record.length, file.recordCount++, lineNumber, 0);
          if (converter.isFull()) {
            file.addRejections(converter.takeBatches().rejectedRows(), reporter);
            reporter.reportProgress(
                () -> "%s: checked %,d records".formatted(input.getName(), file.recordCount));
          }
        },
        warning -> reporter.reportMessage(input.getName() + ": " + warning),
        file.prefixHasher::addSourceTexts);
    file.addRejections(converter.takeBatches().rejectedRows(), reporter);
    file.lineNumberHash = hasher.hash().asLong();
    return file;
  }

  @Override
  public InputFile getInput() {
    return input;
  }

  @Override
  public void loadRecords(TableDefinition table, Sink sink) {
    RecordLayout layout = input.findLayout(table);
    AtomicInteger nextIndex = new AtomicInteger();
    input.readRecords(
        table,
        (record, _) -> {
          ImportPart part = sink.openPart();
          if (sink.acceptRecord(nextIndex.getAndIncrement())) {
            part.addRecord(record, layout);
          }
        },
        _ -> {});
  }

  @Override
  public String getDigest() {
    if (digest == null) {
      digest = input.digestPrefixes(new TreeSet<>()).getLast().digest();
    }
    return digest;
  }

  @Override
  public int getRecordCount() {
    return recordCount;
  }

  /** Hashes the line numbers of the first {@code count} records, which may read the file again. */
  long hashLineNumbers(TableDefinition table, int count) {
    if (count == recordCount) {
      return lineNumberHash;
    }
    Hasher hasher = LINE_NUMBER_HASH.newHasher();
    AtomicInteger nextIndex = new AtomicInteger();
    input.readRecords(
        table,
        (_, lineNumber) -> {
          if (nextIndex.getAndIncrement() < count) {
            hasher.putLong(lineNumber);
          }
        },
        _ -> {});
    return hasher.hash().asLong();
  }

  /**
   * Hashes prefixes of the records from {@code startIndex} on, with all that precedes them. May
   * read the file again.
   */
  RecordPrefixHasher hashRecordPrefixes(TableDefinition table, int startIndex) {
    if (startIndex == 0) {
      return prefixHasher;
    }
    RecordPrefixHasher hasher = new RecordPrefixHasher();
    AtomicInteger nextIndex = new AtomicInteger();
    input.readRecords(
        table,
        (_, canonicalRecord, _) -> {
          if (nextIndex.getAndIncrement() >= startIndex) {
            hasher.addRecord(canonicalRecord);
          } else {
            hasher.addContext(canonicalRecord);
          }
        },
        _ -> {},
        hasher::addSourceTexts);
    return hasher;
  }

  @Override
  public boolean isRejected(int recordIndex) {
    return rejectedIndexes.get(recordIndex);
  }

  @Override
  public boolean dependsOnDirectory(
      TableDefinition table, String name, String otherValue, int prefixRecordCount) {
    Map<String, String> otherValues = new HashMap<>(input.getDirectoryValues());
    otherValues.put(name, otherValue);
    RecordConverter own = input.findLayout(table).createConverter(table);
    RecordConverter other = input.findLayout(table, otherValues).createConverter(table);
    List<DataType> types = table.schema().columns().stream().map(Column::type).toList();
    BooleanSupplier hasOtherRows =
        () ->
            !Vectors.toRows(types, own.takeBatches().rows())
                .equals(Vectors.toRows(types, other.takeBatches().rows()));
    AtomicBoolean isDifferent = new AtomicBoolean();
    AtomicInteger nextIndex = new AtomicInteger();
    input.readRecords(
        table,
        (record, lineNumber) -> {
          if (nextIndex.getAndIncrement() < prefixRecordCount && !isDifferent.get()) {
            own.addRecord(record, 0, record.length, 0, lineNumber, 0);
            other.addRecord(record, 0, record.length, 0, lineNumber, 0);
            isDifferent.set((own.isFull() || other.isFull()) && hasOtherRows.getAsBoolean());
          }
        },
        _ -> {});
    return isDifferent.get() || hasOtherRows.getAsBoolean();
  }

  private void addRejections(Batch rejected, ImportReporter reporter) {
    for (int row = 0; row < rejected.rowCount(); row++) {
      rejectedIndexes.set((int) getNumber(rejected, Column.SOURCE_PARTITION, row));
      reporter.reportRejection(
          "%s: line %d is rejected: %s"
              .formatted(
                  input.getName(),
                  getNumber(rejected, Column.SOURCE_OFFSET, row),
                  ((BytesVector) rejected.getColumn(0)).getString(row)));
    }
  }

  private static long getNumber(Batch rejected, Column column, int row) {
    int columnIndex = TableSchema.REJECTED_RECORDS.getColumnIndex(column.fieldId());
    return ((LongVector) rejected.getColumn(columnIndex)).values()[row];
  }
}
