package io.loglake.sql.plan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Creates the column ids of one statement. */
public final class ColumnAllocator {
  private static final int MAX_COLUMN_COUNT = 100_000;
  private final DeclaredTypes declaredTypes = new DeclaredTypes();
  private int nextId;

  public DeclaredTypes getDeclaredTypes() {
    return declaredTypes;
  }

  /** Returns a new column for the values of {@code source}. */
  public ColumnReference createColumnFor(Expression source) {
    ColumnReference column = createColumn(source.type());
    declaredTypes.copyType(source, column);
    return column;
  }

  public ColumnReference createColumn(DataType type) {
    if (nextId >= MAX_COLUMN_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "statement has more than " + MAX_COLUMN_COUNT + " columns in its tables and subqueries");
    }
    return new ColumnReference(nextId++, type);
  }

  /** Returns one new column of the type of each expression. */
  public List<ColumnReference> createColumns(List<? extends Expression> expressions) {
    return expressions.stream().map(this::createColumnFor).toList();
  }

  /** Returns a new column and adds its definition to {@code definitions}. */
  public <T> ColumnReference defineColumn(
      Map<ColumnReference, T> definitions, T definition, DataType type) {
    ColumnReference column = createColumn(type);
    definitions.put(column, definition);
    if (definition instanceof Expression source) {
      declaredTypes.copyType(source, column);
    }
    return column;
  }

  /**
   * Keeps, in each partition, the rows that remain after skipping {@code offset} and taking {@code
   * limit} (-1 for all).
   */
  public Relation limitPartitions(
      Relation input,
      List<? extends Expression> partitioning,
      List<Ordering> ordering,
      long offset,
      long limit) {
    ColumnReference rowNumber = createColumn(DataType.BIGINT);
    List<Expression> bounds = new ArrayList<>();
    if (offset > 0) {
      bounds.add(
          ScalarExpressions.createCall(">", rowNumber, new Literal(offset, DataType.BIGINT)));
    }
    if (limit == 0) {
      // Predicate pushdown then removes the input, whose evaluation could fail.
      bounds.add(Predicates.FALSE);
    } else if (limit > 0) {
      bounds.add(
          ScalarExpressions.createCall(
              "<=",
              rowNumber,
              new Literal(
                  com.google.common.math.LongMath.saturatedAdd(offset, limit), DataType.BIGINT)));
    }
    WindowDefinition window =
        new WindowDefinition(List.copyOf(partitioning), ordering, WindowDefinition.DEFAULT_FRAME);
    return new Relation.Window(
            input, window, Map.of(rowNumber, AggregateFunction.create("row_number")))
        .applyFilter(bounds);
  }
}
