package io.loglake.scan.filter;

import com.google.common.base.Preconditions;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.dictionary.ValueDictionary;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.table.KeyState;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.function.BucketSample;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One conjunct of a query, which is applied to each segment in turn. Not thread-safe. */
public final class Condition {
  /**
   * A step or a FILTER clause is evaluated on every selected run, so even a sparse bitmap saves
   * time.
   */
  private static final int MAX_ROWS_PER_STEP_MATCH = 700;

  /** The literals of a WHERE clause vary, and the bitmap of each takes 1/8 byte a row. */
  private static final int MAX_ROWS_PER_WHERE_MATCH = 80;

  /** With shorter runs, a scan of the codes costs less than following a run index. */
  private static final int MIN_INDEXED_RUN_LENGTH = 8;

  private static final int MAX_RUN_INDEX_VALUES = 256;

  final FilterContext context;
  final Expression predicate;
  final boolean isDeterministic;
  private final boolean isInWhereClause;
  private final @Nullable LiveRows liveRows;
  private final List<Column> columns;
  private final @Nullable Set<@Nullable Object> values;
  private final BlockName name;
  private final Set<Counter> recordedPaths = EnumSet.noneOf(Counter.class);
  private @Nullable Evaluator evaluator;
  private @Nullable RowScan rowScan;
  private @Nullable KnownCodes knownCodes;
  private BitmapFilter.@Nullable Type bitmapType;
  private @Nullable ConditionDefinition definition;

  private record KnownCodes(ValueDictionary dictionary, int codeLimit, IntegerSet codes) {}

  /** The column references of {@code predicate} index {@code scanColumns}. */
  public Condition(
      FilterContext context,
      List<Column> scanColumns,
      Expression predicate,
      boolean isInWhereClause) {
    this(context, scanColumns, predicate, isInWhereClause, null);
  }

  /**
   * Returns the condition that a row is in no deletion vector of {@code keyState}. It has no column
   * and no name, so no index of a segment can stand for it.
   */
  public static Condition createForLiveRows(FilterContext context, KeyState keyState) {
    return new Condition(
        context,
        List.of(),
        new Expression.Literal(1L, DataType.BOOLEAN),
        true,
        new LiveRows(keyState));
  }

  private Condition(
      FilterContext context,
      List<Column> scanColumns,
      Expression predicate,
      boolean isInWhereClause,
      @Nullable LiveRows liveRows) {
    this.liveRows = liveRows;
    this.context = context;
    this.isInWhereClause = isInWhereClause;
    List<Integer> indexes = Expressions.findColumns(predicate).stream().boxed().toList();
    columns = indexes.stream().map(scanColumns::get).toList();
    this.predicate =
        Expressions.replaceColumns(
            predicate,
            reference -> new ColumnReference(indexes.indexOf(reference.index()), reference.type()));
    values = columns.size() == 1 ? Comparisons.extractValues(this.predicate, 0) : null;
    isDeterministic = liveRows == null && Expressions.isDeterministic(predicate);
    name =
        BlockName.of(
            columns.stream().map(Column::fieldId).toList(),
            values != null ? values : this.predicate);
  }

  /** Returns a name that is equal for equal predicates, or null if the result may vary. */
  public @Nullable BlockName getName() {
    return isDeterministic ? name : null;
  }

  /** Returns null if the result may vary. */
  public @Nullable ConditionDefinition getDefinition() {
    if (definition == null && isDeterministic) {
      definition = new ConditionDefinition(name, columns, predicate);
    }
    return definition;
  }

  /** Returns the columns that {@link #getEvaluator} expects. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the result of {@link Comparisons#extractValues} for the only column. */
  public @Nullable Set<@Nullable Object> getValues() {
    return values;
  }

  public Evaluator getEvaluator() {
    Preconditions.checkState(liveRows == null, "Deletion vectors have no expression");
    if (evaluator == null) {
      evaluator = ExpressionCompiler.compile(predicate);
    }
    return evaluator;
  }

  /** Returns whether this condition can probably be evaluated on dictionary codes. */
  public boolean isOnCodes() {
    return columns.size() == 1
        && columns.getFirst().type().kind() != TypeKind.MAP
        && !getDictionary().isFull()
        && isDeterministic;
  }

  /** Returns whether the cache has the columns of this condition in a segment, or a value index. */
  public boolean isInCache(SegmentReader reader) {
    return columns.stream().allMatch(reader::isCached)
        || getRowScan().findValueIndex(reader) != null;
  }

  /**
   * Returns the matching codes so far of a condition that {@link #isOnCodes}, as ascending pairs of
   * a first code and the code after the last. Returns null if they cannot be listed at low cost.
   */
  public int @Nullable [] findCodeRanges() {
    IntegerSet codes = findCodes(getDictionary(), 0);
    if (codes == null) {
      return null;
    }
    int[] bounds = new int[2 * codes.getRangeCount()];
    for (int range = 0; range < codes.getRangeCount(); range++) {
      bounds[2 * range] = (int) codes.getLow(range);
      bounds[2 * range + 1] = (int) codes.getHigh(range) + 1;
    }
    return bounds;
  }

  /** Returns what applies this condition where {@link #tryBindIndex} does not. */
  RowScan getRowScan() {
    if (rowScan == null) {
      rowScan = new RowScan(this);
    }
    return rowScan;
  }

  /**
   * Returns a filter from the key order, a run index or a cached bitmap, or null. It never fails.
   */
  @Nullable RowFilter tryBindIndex(SegmentReader reader) {
    if (liveRows != null) {
      return liveRows.bindSegment(reader);
    }
    if (columns.size() == 1
        && columns.getFirst().fieldId() == context.table().getSchema().bucketFieldId()) {
      if (Comparisons.isNotNullTest(predicate)) {
        return new NullKeyExclusion(reader, columns.getFirst().type());
      }
      if (BucketSample.tryMatch(predicate, 0) instanceof BucketSample sample) {
        return new SampleFilter(reader, sample);
      }
    }
    if (!hasFewCodes()) {
      return null;
    }
    Runs runs = reader.getRuns();
    // A cached bitmap is enough, even if the column itself has been evicted.
    if (bitmapType == null) {
      bitmapType = new BitmapFilter.Type(Objects.requireNonNull(getDefinition()));
    }
    IndexType type = bitmapType;
    Block bitmap = reader.findBlock(type);
    if (bitmap != null) {
      return recordPath(Counter.PATH_ROW_BITMAP, new BitmapFilter(bitmap, runs));
    }
    if (!(reader.getColumn(columns.getFirst()) instanceof FixedColumn column
        && column.isCoded()
        && findCodes(column.getDictionary(), 0) instanceof IntegerSet codes
        && column.getDictionary().getCodeLimit() <= RunIndex.CODE_LIMIT)) {
      return null;
    }
    boolean needsBitmap = false;
    if (values != null && values.size() <= MAX_RUN_INDEX_VALUES && hasLongRuns(runs)) {
      RowFilter filter =
          RunIndexFilter.tryCreate(
              reader,
              columns.getFirst().fieldId(),
              column,
              codes,
              isInWhereClause ? MAX_ROWS_PER_WHERE_MATCH : MAX_ROWS_PER_STEP_MATCH);
      if (filter != null) {
        return recordPath(Counter.PATH_RUN_INDEX, filter);
      }
      needsBitmap = values.size() == 1;
    }
    if (needsBitmap && reader.shouldBuildIndex(type)) {
      // The build is the scan of the column that the condition needs in any case.
      IndexBuilds.tryRun(() -> reader.getIndex(type));
    }
    // The values that WHERE clauses list are too many to keep a bitmap for each list.
    bitmap =
        needsBitmap || (isInWhereClause && values != null)
            ? reader.findBlock(type)
            : IndexBuilds.requestIndex(reader, type);
    return bitmap == null
        ? null
        : recordPath(Counter.PATH_ROW_BITMAP, new BitmapFilter(bitmap, runs));
  }

  /**
   * Counts {@code path} once for this condition, however many segments take it, and returns {@code
   * filter}.
   */
  private RowFilter recordPath(Counter path, RowFilter filter) {
    if (recordedPaths.add(path)) {
      context.query().addCount(path, 1);
    }
    return filter;
  }

  /** Returns whether the column has few enough values for run indexes and cached bitmaps. */
  boolean hasFewCodes() {
    return isOnCodes() && getDictionary().getCodeLimit() <= RunIndex.CODE_LIMIT;
  }

  /**
   * Returns the matching codes among those assigned so far; see {@link
   * DictionaryMatches#findCodes}.
   */
  @Nullable IntegerSet findCodes(ValueDictionary dictionary, int rowCount) {
    int codeLimit = dictionary.getCodeLimit();
    if (knownCodes != null
        && knownCodes.dictionary.equals(dictionary)
        && knownCodes.codeLimit == codeLimit) {
      return knownCodes.codes;
    }
    IntegerSet codes;
    if (values != null) {
      codes = DictionaryMatches.findCodesOfValues(dictionary, values);
    } else if (Comparisons.isNotNullTest(predicate)) {
      codes = new IntegerSet(codeLimit > 1 ? new long[] {1, codeLimit} : new long[0], false);
    } else {
      Set<@Nullable Object> literals = Comparisons.findLiterals(predicate, false);
      codes =
          literals != null
              ? DictionaryMatches.findCodesByEquality(dictionary, literals, getEvaluator())
              : context
                  .dictionaryMatches()
                  .findCodes(dictionary, name, this::getEvaluator, rowCount, context.query());
    }
    knownCodes = codes == null ? null : new KnownCodes(dictionary, codeLimit, codes);
    return codes;
  }

  /** Returns whether work per run costs less than work per row. */
  public static boolean hasLongRuns(Runs runs) {
    return runs.getRowCount() >= (long) MIN_INDEXED_RUN_LENGTH * runs.getRunCount();
  }

  private ValueDictionary getDictionary() {
    return context.dictionaries().getDictionary(columns.getFirst());
  }

  /** Returns the number of rows that a value index leaves to scan, or all without one. */
  public int countCandidateRows(SegmentReader reader) {
    return hasFewCodes() ? reader.getRuns().getRowCount() : getRowScan().countCandidateRows(reader);
  }
}
