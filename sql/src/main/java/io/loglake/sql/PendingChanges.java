package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.sql.parser.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The validated DDL and the row changes of a transaction, in the order of their statements. */
final class PendingChanges {
  private static final int MAX_DELETED_ROW_COUNT = 10_000_000;
  private static final long MAX_INSERTED_BYTES = 256 << 20;

  /** The heap of a vector besides its values, which dominates in batches of one row. */
  private static final int VECTOR_OVERHEAD_BYTES = 96;

  private static final int ENTRY_BYTES = 256;

  private final List<Entry> entries = new ArrayList<>();
  private final List<Command.Definition> definitions = new ArrayList<>();
  private Size size = Size.ZERO;

  /**
   * One change. CREATE TABLE AS has both a definition and a write, and only the write is applied.
   *
   * @param releaser frees the reservation of the write
   */
  record Entry(
      Command.@Nullable Definition definition, @Nullable TableWrite write, Runnable releaser) {}

  /** The amounts that the limits of a transaction apply to. */
  record Size(long insertedRowCount, long insertedBytes, long deletedRowCount) {
    static final Size ZERO = new Size(0, 0, 0);

    /** Returns the size with more rows, or throws past a limit. */
    Size addRows(List<Batch> insertedRows, List<Batch> deletedRowIds) {
      Size sum =
          new Size(
              insertedRowCount + countRows(insertedRows),
              insertedBytes + Math.max(measureBytes(insertedRows), measureTextBytes(insertedRows)),
              deletedRowCount + countRows(deletedRowIds));
      if (sum.insertedRowCount > TableWrite.MAX_INSERTED_ROW_COUNT
          || sum.insertedBytes > MAX_INSERTED_BYTES) {
        throw new SqlException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "a transaction can insert at most %d rows and %d MiB"
                .formatted(TableWrite.MAX_INSERTED_ROW_COUNT, MAX_INSERTED_BYTES >> 20),
            0,
            "Insert the rows in several transactions, or send them through the table's topic.");
      }
      if (sum.deletedRowCount > MAX_DELETED_ROW_COUNT) {
        throw new SqlException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "a transaction can delete at most %d rows".formatted(MAX_DELETED_ROW_COUNT),
            0,
            "Delete one time range at a time, or use TRUNCATE.");
      }
      return sum;
    }
  }

  static long countRows(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::rowCount).sum();
  }

  static long measureBytes(List<Batch> batches) {
    return batches.stream()
        .mapToLong(
            batch -> batch.getSizeBytes() + (long) VECTOR_OVERHEAD_BYTES * batch.columns().size())
        .sum();
  }

  private static long measureTextBytes(List<Batch> batches) {
    return batches.stream()
        .mapToLong(
            batch ->
                IntStream.range(0, batch.rowCount())
                    .mapToLong(row -> InsertedRows.measureTextBytes(batch, row))
                    .sum())
        .sum();
  }

  /** Combines consecutive {@code writes} to one table. */
  static TableWrite mergeWrites(List<TableWrite> writes) {
    TableDefinition table = writes.getFirst().table();
    List<Batch> insertedRows = new ArrayList<>();
    List<Batch> deletedRowIds = new ArrayList<>();
    for (TableWrite write : writes) {
      if (write.table().tableId() != table.tableId()
          || !write.table().schema().equals(table.schema())) {
        throw createConcurrentDdlError(table);
      }
      if (write.truncates()) {
        insertedRows.clear();
        deletedRowIds.clear();
      }
      insertedRows.addAll(write.insertedRows());
      deletedRowIds.addAll(write.deletedRowIds());
    }
    return new TableWrite(
        table,
        writes.getFirst().createsTable(),
        writes.stream().anyMatch(TableWrite::truncates),
        insertedRows,
        deletedRowIds);
  }

  static LogLakeException createConcurrentDdlError(TableDefinition table) {
    return new LogLakeException(
        ErrorCode.SERIALIZATION_FAILURE,
        "another session changed the definition of table \"%s\"; retry the transaction"
            .formatted(table.name()));
  }

  List<Entry> getEntries() {
    return entries;
  }

  List<Command.Definition> getDefinitions() {
    return definitions;
  }

  Size getSize() {
    return size;
  }

  void addDefinition(Command.Definition definition) {
    definitions.add(definition);
    entries.add(new Entry(definition, null, () -> {}));
  }

  /** Adds {@code write}, which stays reserved in {@code memory} until its removal. */
  void addWrite(Command.@Nullable CreateTable creation, TableWrite write, MemoryPool.Owner memory) {
    Size newSize = size.addRows(write.insertedRows(), write.deletedRowIds());
    long bytes =
        ENTRY_BYTES + measureBytes(write.insertedRows()) + measureBytes(write.deletedRowIds());
    memory.reserve(bytes);
    size = newSize;
    if (creation != null) {
      definitions.add(creation);
    }
    entries.add(new Entry(creation, write, () -> memory.release(bytes)));
  }

  /** Keeps the first {@code entryCount} entries. */
  void truncateEntries(int entryCount) {
    while (entries.size() > entryCount) {
      Entry entry = entries.removeLast();
      entry.releaser.run();
      if (entry.definition != null) {
        definitions.removeLast();
      }
    }
    size = Size.ZERO;
    entries.stream()
        .map(Entry::write)
        .filter(Objects::nonNull)
        .forEach(write -> size = size.addRows(write.insertedRows(), write.deletedRowIds()));
  }

  /** Returns the entries that may affect a table, from its last creation on. */
  List<Entry> listEntries(String tableName) {
    List<Entry> found = new ArrayList<>();
    for (Entry entry : entries.reversed()) {
      if (entry.write != null
          ? entry.write.table().name().equals(tableName)
          : mayAffectTable(Objects.requireNonNull(entry.definition), tableName)) {
        found.add(entry);
        if (entry.definition instanceof Command.CreateTable) {
          break;
        }
      }
    }
    return found.reversed();
  }

  private static boolean mayAffectTable(Command.Definition definition, String tableName) {
    return switch (definition) {
      case Command.CreateTable create -> create.name().equals(tableName);
      case Command.DropTable drop -> drop.name().equals(tableName);
      case Command.RenameTable rename when rename.newName().equals(tableName) -> true;
      case Command.AlterTable alter -> alter.tableName().equals(tableName);
      default -> true;
    };
  }
}
