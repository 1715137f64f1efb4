package io.loglake.ingest.importer;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.json.RecordConverter;
import java.util.BitSet;

/** A file whose records were counted and checked with the writers' own converter. */
final class CheckedFile {
  private final InputFile input;
  private final BitSet rejectedIndexes = new BitSet();
  private int recordCount;

  private CheckedFile(InputFile input) {
    this.input = input;
  }

  static CheckedFile checkFile(InputFile input, TableDefinition table, ImportReporter reporter) {
    CheckedFile file = new CheckedFile(input);
    RecordConverter converter = new RecordConverter(table);
    input.readRecords(
        table,
        (record, lineNumber) -> {
          if (file.recordCount == Integer.MAX_VALUE) {
            throw input.createError("more than %d records; split it".formatted(file.recordCount));
          }
          // The record index stands in for the partition, and the line number for the offset.
          converter.addRecord(record, 0, record.length, file.recordCount++, lineNumber, 0);
          if (converter.isFull()) {
            file.addRejections(converter.takeBatches().rejectedRows(), reporter);
            reporter.reportProgress(
                () -> "%s: checked %,d records".formatted(input.getName(), file.recordCount));
          }
        },
        warning -> reporter.reportMessage(input.getName() + ": " + warning));
    file.addRejections(converter.takeBatches().rejectedRows(), reporter);
    return file;
  }

  InputFile getInput() {
    return input;
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean isRejected(int recordIndex) {
    return rejectedIndexes.get(recordIndex);
  }

  private void addRejections(Batch rejected, ImportReporter reporter) {
    for (int row = 0; row < rejected.rowCount(); row++) {
      rejectedIndexes.set((int) getNumber(rejected, Column.SOURCE_PARTITION, row));
      reporter.reportRejection(
          input.getName(),
          getNumber(rejected, Column.SOURCE_OFFSET, row),
          ((BytesVector) rejected.getColumn(0)).getString(row));
    }
  }

  private static long getNumber(Batch rejected, Column column, int row) {
    int columnIndex = TableSchema.REJECTED_RECORDS.getColumnIndex(column.fieldId());
    return ((LongVector) rejected.getColumn(columnIndex)).values()[row];
  }
}
