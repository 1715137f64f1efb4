package io.loglake.scan.filter;

import com.google.common.hash.Hashing;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.TableCache;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.Evaluator;
import io.loglake.engine.ExpressionCompiler;
import io.loglake.engine.QueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One conjunct of a query, which binds to each segment in turn. Not thread-safe. */
public final class Condition {
  /**
   * A step or a FILTER clause is evaluated on every selected run, so even a sparse bitmap saves
   * time.
   */
  private static final int MAX_ROWS_PER_STEP_MATCH = 700;

  /** The literals of a WHERE clause vary, and the bitmap of each takes 1/8 byte a row. */
  private static final int MAX_ROWS_PER_WHERE_MATCH = 80;

  /** The cache keeps names on the heap, so a larger predicate is named by its digest. */
  private static final long MAX_NAME_BYTES = 1024;

  private static final long NODE_BYTES = 32;

  private final int maxRowsPerMatch;
  private final TableCache table;
  private final List<Column> columns;
  private final Expression predicate;
  private final @Nullable Set<@Nullable Object> values;
  private @Nullable Evaluator evaluator;
  private final BlockName name;
  private final boolean isDeterministic;
  private final boolean isFrequent;
  private CodeFilters.@Nullable CodeSet codes;
  private int evaluatedCodeLimit;

  /**
   * The column references of {@code predicate} index {@code scanColumns}.
   *
   * @param isFrequent tells from a predicate's name whether its result is worth caching
   */
  public Condition(
      TableCache table,
      List<Column> scanColumns,
      Expression predicate,
      boolean isInWhereClause,
      Predicate<BlockName> isFrequent) {
    maxRowsPerMatch = isInWhereClause ? MAX_ROWS_PER_WHERE_MATCH : MAX_ROWS_PER_STEP_MATCH;
    this.table = table;
    List<Integer> indexes = Expressions.findColumns(predicate).stream().boxed().toList();
    columns = indexes.stream().map(scanColumns::get).toList();
    this.predicate =
        Expressions.replaceColumns(
            predicate,
            reference -> new ColumnReference(indexes.indexOf(reference.index()), reference.type()));
    values = columns.size() == 1 ? extractValues(this.predicate, 0) : null;
    isDeterministic = Expressions.isDeterministic(predicate);
    name =
        BlockName.of(
            columns.stream().map(Column::fieldId).toList(),
            estimateBytes(this.predicate) > MAX_NAME_BYTES
                ? Hashing.sha256().hashBytes(Json.encode(this.predicate))
                : values != null ? values : this.predicate);
    this.isFrequent = isDeterministic && values == null && isFrequent.test(name);
  }

  private static long estimateBytes(Expression expression) {
    return NODE_BYTES
        + switch (expression) {
          case Call call -> call.arguments().stream().mapToLong(Condition::estimateBytes).sum();
          case Literal literal -> ObjectVector.estimateBytes(literal.value());
          case ColumnReference _ -> 0;
        };
  }

  /** Returns a name that is equal for equal predicates, or null if the result may vary. */
  public @Nullable BlockName getName() {
    return isDeterministic ? name : null;
  }

  /**
   * Returns the boxed values, with null for NULL, for which {@code predicate} is true, if it only
   * compares the column {@code columnIndex} with literals for equality; otherwise null.
   */
  public static @Nullable Set<@Nullable Object> extractValues(
      Expression predicate, int columnIndex) {
    if (!(predicate instanceof Call call)) {
      return null;
    }
    List<Expression> arguments = call.arguments();
    Set<@Nullable Object> values = new HashSet<>();
    if (call.function().equals("or")) {
      for (Expression argument : arguments) {
        Set<@Nullable Object> alternatives = extractValues(argument, columnIndex);
        if (alternatives == null) {
          return null;
        }
        values.addAll(alternatives);
      }
      return values;
    }
    if (!Set.of("=", "in", "is_null").contains(call.function())
        || !isColumn(arguments.getFirst(), columnIndex)) {
      return null;
    }
    if (call.function().equals("is_null")) {
      values.add(null);
    }
    for (Expression candidate : arguments.subList(1, arguments.size())) {
      if (!(candidate instanceof Literal literal)) {
        return null;
      }
      if (literal.value() != null) {
        values.add(literal.value());
      }
    }
    return values;
  }

  /** Returns the columns that {@link #getEvaluator} expects. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the result of {@link #extractValues} for the only column. */
  public @Nullable Set<@Nullable Object> getValues() {
    return values;
  }

  public Evaluator getEvaluator() {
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

  /**
   * Returns the matching codes so far of a condition that {@link #isOnCodes}, as ascending pairs of
   * a first code and the code after the last. Returns null if a value raises an error.
   */
  public int @Nullable [] findCodeRanges() {
    if (predicate instanceof Call call
        && call.function().equals("not")
        && call.arguments().getFirst() instanceof Call negated
        && negated.function().equals("is_null")
        && isColumn(negated.arguments().getFirst(), 0)) {
      return new int[] {ValueDictionary.NULL_CODE + 1, getDictionary().getCodeLimit()};
    }
    CodeFilters.CodeSet codeSet = findCodes();
    return codeSet == null ? null : codeSet.getRanges();
  }

  /** Returns a filter on dictionary codes, which never fails, or null if there is none. */
  public @Nullable RowFilter tryBindCodes(SegmentReader reader) {
    Block bitmap = isFrequent ? reader.findBlock(name) : null;
    if (bitmap != null) {
      return new BitmapFilter(bitmap, reader.getRuns());
    }
    RowFilter filter =
        isOnCodes()
            ? CodeFilters.createFilter(
                reader,
                columns.getFirst(),
                this::findCodes,
                values == null ? null : findCodes(),
                maxRowsPerMatch)
            : null;
    return filter == null || !isFrequent || !reader.isIndexWorthBuilding(name)
        ? filter
        : new BitmapFilter(
            reader.getDerivedBlock(name, () -> BitmapFilter.buildBlock(reader.getRuns(), filter)),
            reader.getRuns());
  }

  /** Returns a filter. It may raise a data error for a row that another condition rejects. */
  public RowFilter bind(SegmentReader reader, QueryContext context) {
    RowFilter filter = tryBindCodes(reader);
    return filter != null ? filter : new ExpressionFilter(reader, this, context);
  }

  private ValueDictionary getDictionary() {
    return table.getCodec(columns.getFirst()).getDictionary();
  }

  /** Returns the matching codes among those assigned so far, or null if a value raises an error. */
  private CodeFilters.@Nullable CodeSet findCodes() {
    ValueDictionary dictionary = getDictionary();
    int codeLimit = dictionary.getCodeLimit();
    if (codeLimit != evaluatedCodeLimit) {
      evaluatedCodeLimit = codeLimit;
      int[] matches =
          values != null ? dictionary.findCodes(values) : evaluateCodes(dictionary, codeLimit);
      codes = matches == null ? null : new CodeFilters.CodeSet(matches, codeLimit);
    }
    return codes;
  }

  private int @Nullable [] evaluateCodes(ValueDictionary dictionary, int codeLimit) {
    ColumnVector candidates =
        dictionary.decodeCodes(IntStream.range(0, codeLimit).toArray(), codeLimit);
    int[] matches = new int[codeLimit];
    try {
      return Arrays.copyOf(
          matches, getEvaluator().selectRows(new Batch(List.of(candidates), codeLimit), matches));
    } catch (LogLakeException _) {
      return null;
    }
  }

  /** Returns whether {@code expression} is the column, possibly widened from INTEGER to BIGINT. */
  private static boolean isColumn(Expression expression, int columnIndex) {
    if (expression instanceof Call call
        && call.function().equals("cast")
        && call.type().equals(DataType.BIGINT)
        && call.arguments().getFirst().type().equals(DataType.INTEGER)) {
      return isColumn(call.arguments().getFirst(), columnIndex);
    }
    return expression instanceof ColumnReference column && column.index() == columnIndex;
  }
}
