package io.loglake.scan;

import static io.loglake.core.ShortLists.anyMatch;
import static io.loglake.core.ShortLists.mapList;

import com.google.common.base.Ascii;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link TestTable} of seeded events, and the same rows as plain maps from which tests compute
 * answers.
 */
final class ModelTable implements AutoCloseable {
  static final List<String> KINDS =
      List.of("view", "view", "view", "view", "view", "click", "click", "cart", "buy");

  static final Shard STRIPE = new Shard(BucketRange.ALL, 1, 2);

  /** The number of rows before pages multiply. */
  private static final int INITIAL_ROW_COUNT = 90_000;

  private static final long START_MILLIS = 1_799_990_000_000L;

  /** The columns, whose names, types and field ids change. */
  enum Field {
    USER_ID(DataType.BIGINT),
    EVENT_TIME(DataType.TIMESTAMP),
    SESSION(DataType.BIGINT),
    DEVICE(DataType.VARCHAR),
    CAMPAIGN(DataType.INTEGER),
    KIND(DataType.VARCHAR),
    PAGE(DataType.VARCHAR),
    AMOUNT(DataType.createDecimal(9, 0)),
    ORDER_ID(DataType.BIGINT),
    CATEGORY(DataType.BIGINT),
    URL(DataType.VARCHAR);

    final DataType initialType;

    Field(DataType initialType) {
      this.initialType = initialType;
    }
  }

  final TestTable table;
  private final Random random;
  private final Map<Field, Column> columnByField = new EnumMap<>(Field.class);
  private final Map<DataFile, List<Map<Field, Object>>> rowsByFile = new LinkedHashMap<>();

  /** No two rows have one time, so no answer depends on the order of ties. */
  private final Set<Long> usedTimes = new HashSet<>();

  private final long[][] sessions = new long[30][];
  private final Map<Map<Field, Object>, Long> offsetsByRow = new IdentityHashMap<>();
  private int nextFieldId = Column.FIRST_USER_FIELD_ID;
  private long nextOffset;
  private long nowMillis = START_MILLIS;

  ModelTable(Random random, Path directory, Map<String, String> settings) {
    this.random = random;
    for (Field field : Field.values()) {
      addColumn(field);
    }
    table = new TestTable(createSchema(), directory, settings);
  }

  Column getColumn(Field field) {
    return columnByField.get(field);
  }

  List<Map<Field, Object>> listRows(List<Shard> shards) {
    return rowsByFile.values().stream()
        .flatMap(List::stream)
        .filter(row -> anyMatch(shards, shard -> contains(shard, row)))
        .toList();
  }

  private static boolean contains(Shard shard, Map<Field, Object> row) {
    int bucket =
        row.get(Field.USER_ID) instanceof Long user
            ? Buckets.computeBucket(user)
            : Buckets.NULL_KEY_BUCKET;
    return shard.buckets().contains(bucket) && shard.containsTime((Long) row.get(Field.EVENT_TIME));
  }

  long drawTime() {
    return random.nextLong(START_MILLIS, nowMillis + 1);
  }

  /** Appends a file, of whose rows {@code latePercent} have any earlier time. */
  void appendRows(int rowCount, int latePercent) {
    appendRows(0, rowCount, latePercent);
  }

  /** As the other overload. A large file of level 2 or 3 has a stored segment. */
  void appendRows(int level, int rowCount, int latePercent) {
    List<Map<Field, Object>> rows =
        Stream.generate(() -> createRow(latePercent)).limit(rowCount).toList();
    commitRows(Operation.APPEND, level, rows, List.of());
  }

  /** Rewrites about half of the files without the rows of one campaign and of some users. */
  void deleteRows() {
    deleteRows(this::drawFiles);
  }

  /** As {@link #deleteRows()}, in the oldest file alone. */
  void deleteOldestRows() {
    deleteRows(() -> List.of(rowsByFile.keySet().iterator().next()));
  }

  private void deleteRows(Supplier<List<DataFile>> files) {
    Long campaign = random.nextLong(8);
    int userRemainder = random.nextInt(10);
    for (DataFile file : files.get()) {
      List<Map<Field, Object>> keptRows =
          rowsByFile.get(file).stream()
              .filter(
                  row ->
                      !campaign.equals(row.get(Field.CAMPAIGN))
                          && !(row.get(Field.USER_ID) instanceof Long user
                              && user % 10 == userRemainder))
              .toList();
      commitRows(Operation.DELETE, file.level(), keptRows, List.of(file));
    }
  }

  /**
   * Adds single rows, and all rows of some sessions, to the deletion vectors of about half of the
   * files.
   */
  void markDeletedRows() {
    int sessionRemainder = random.nextInt(10);
    for (DataFile file : drawFiles()) {
      Map<Boolean, List<Map<Field, Object>>> rows =
          rowsByFile.get(file).stream()
              .collect(
                  Collectors.partitioningBy(
                      row ->
                          random.nextInt(20) == 0
                              || (Long) row.get(Field.SESSION) % 10 == sessionRemainder));
      rowsByFile.put(file, rows.get(false));
      table.markDeletedRows(
          file,
          rows.get(true).stream().map(offsetsByRow::get).collect(Collectors.toSet())::contains);
    }
  }

  /** Merges about half of the files. */
  void compactFiles() {
    List<DataFile> inputs = drawFiles();
    commitRows(
        Operation.COMPACT,
        Math.min(3, 1 + inputs.stream().mapToInt(DataFile::level).max().orElseThrow()),
        inputs.stream().flatMap(file -> rowsByFile.get(file).stream()).toList(),
        inputs);
  }

  /** Exchanges the names of two columns, so that anything cached by name would be wrong. */
  void swapNames(Field first, Field second) {
    Column firstColumn = getColumn(first);
    Column secondColumn = getColumn(second);
    columnByField.put(
        first, new Column(firstColumn.fieldId(), secondColumn.name(), firstColumn.type(), true));
    columnByField.put(
        second, new Column(secondColumn.fieldId(), firstColumn.name(), secondColumn.type(), true));
    table.alterSchema(createSchema());
  }

  void widenColumn(Field field) {
    Column old = getColumn(field);
    columnByField.put(
        field,
        new Column(
            old.fieldId(),
            old.name(),
            field == Field.AMOUNT ? DataType.createDecimal(18, 0) : DataType.BIGINT,
            true,
            false,
            null,
            List.of(),
            null,
            false,
            true));
    table.alterSchema(createSchema());
  }

  /** Drops a column and adds one of the same name, which is NULL in all existing rows. */
  void replaceColumn(Field field) {
    addColumn(field);
    rowsByFile.values().forEach(rows -> rows.forEach(row -> row.remove(field)));
    table.alterSchema(createSchema());
  }

  private void addColumn(Field field) {
    Column old = columnByField.get(field);
    columnByField.put(
        field,
        new Column(
            nextFieldId,
            old == null ? Ascii.toLowerCase(field.name()) : old.name(),
            field.initialType,
            true));
    nextFieldId += Column.FIELD_ID_STEP;
  }

  private TableSchema createSchema() {
    return TestTable.createSchema(List.copyOf(columnByField.values()), List.of());
  }

  private List<DataFile> drawFiles() {
    List<DataFile> files = new ArrayList<>(rowsByFile.keySet());
    Collections.shuffle(files, random);
    return files.subList(0, Math.ceilDiv(files.size(), 2));
  }

  private void commitRows(
      Operation operation, int level, List<Map<Field, Object>> rows, List<DataFile> removedFiles) {
    List<List<Object>> values = new ArrayList<>();
    for (Map<Field, Object> row : rows) {
      offsetsByRow.put(row, nextOffset);
      values.add(
          Stream.concat(
                  Arrays.stream(Field.values()).map(row::get),
                  Stream.of(0L, nextOffset++, nowMillis))
              .toList());
    }
    List<Batch> batches =
        List.of(Vectors.createBatch(mapList(table.schema.columns(), Column::type), values));
    DataFile file =
        level < SegmentEncoder.MIN_LEVEL
            ? table.writeFile(level, batches)
            : table.writeStoredFile(batches);
    removedFiles.forEach(rowsByFile::remove);
    rowsByFile.put(file, rows);
    table.commitChange(operation, List.of(file), removedFiles);
  }

  private Map<Field, Object> createRow(int latePercent) {
    int slot = random.nextInt(sessions.length);
    if (sessions[slot] == null || random.nextInt(40) == 0) {
      sessions[slot] =
          new long[] {random.nextInt(20) == 0 ? 1 : random.nextInt(500), random.nextLong() >>> 1};
    }
    boolean isLate = random.nextInt(100) < latePercent;
    // Users without sessions have runs that span most of the table's times.
    boolean hasSession = !isLate || random.nextInt(4) == 0;
    long user = hasSession ? sessions[slot][0] : 1000 + random.nextInt(1500);
    long session = hasSession ? sessions[slot][1] : random.nextLong() >>> 1;
    nowMillis += 10;
    long time = isLate ? drawTime() : nowMillis;
    while (!usedTimes.add(time)) {
      time++;
    }
    // Later rows add pages, which widens the codes, and have smaller amounts, which moves the base.
    int rowNumber = usedTimes.size();
    // A stripe that is loaded from files takes its base from the rows of all stripes.
    long amountBase =
        (getColumn(Field.AMOUNT).isWidened() ? -5_000_000_000L : -rowNumber / 10)
            - (STRIPE.containsTime(time) ? 0 : 30_000);
    Map<Field, Object> row = new EnumMap<>(Field.class);
    row.put(Field.USER_ID, user == 0 ? null : (Object) user);
    row.put(Field.EVENT_TIME, time);
    row.put(Field.SESSION, session);
    row.put(Field.DEVICE, session % 7 == 0 ? null : "device" + (session & 3));
    row.put(Field.CAMPAIGN, session % 3 == 0 ? null : (Object) (session >>> 8 & 31));
    row.put(Field.KIND, KINDS.get(random.nextInt((session & 16) == 0 ? 7 : KINDS.size())));
    row.put(
        Field.PAGE,
        "page"
            + ((session & 32) == 0 || user >= 1000
                ? user % 5
                : random.nextInt(Math.max(20, rowNumber - INITIAL_ROW_COUNT))));
    row.put(
        Field.AMOUNT,
        random.nextInt(20) == 0 ? (Object) (amountBase + random.nextInt(100_000)) : null);
    row.put(Field.CATEGORY, time % 11 == 0 ? null : (Object) (time / 10 % 40));
    row.put(Field.ORDER_ID, random.nextLong());
    row.put(
        Field.URL,
        "/shop/" + random.nextInt(40) + "/item?id=" + Long.toHexString(random.nextLong()));
    return row;
  }

  @Override
  public void close() {
    table.close();
  }
}
