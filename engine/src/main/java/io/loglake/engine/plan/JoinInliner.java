package io.loglake.engine.plan;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode.Join;
import io.loglake.engine.plan.PlanNode.JoinType;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a join with a small, known right side by a filter and a projection of the left side. A
 * scan then evaluates them once per dictionary entry or run, and its kernels run the operators
 * above.
 */
public final class JoinInliner {
  /** A longer list is too unselective for an index, and costs more to decode than an array. */
  private static final int MAX_IN_LIST_SIZE = 1024;

  private final Join join;
  private final List<DataType> rightTypes;
  private final List<Expression> leftKeys;

  /** One right row for each key. */
  private final List<List<@Nullable Object>> rows;

  private JoinInliner(Join join, List<Expression> leftColumns, List<List<@Nullable Object>> rows) {
    this.join = join;
    this.rows = rows;
    rightTypes = join.right().getOutputTypes();
    leftKeys = join.leftKeys().stream().map(leftColumns::get).toList();
  }

  /** Returns whether {@link #tryInline} can succeed for some rows. */
  public static boolean isCandidate(Join join) {
    return switch (join.type()) {
          case INNER -> true;
          case LEFT, SEMI, ANTI -> join.condition() == null;
          case RIGHT, FULL -> false;
        }
        && join.right().getOutputTypes().stream()
            .allMatch(
                type ->
                    type.isLongBacked()
                        || Set.of(DataType.VARCHAR, DataType.DOUBLE).contains(type)
                        || (join.leftKeys().isEmpty() && type.equals(DataType.NUMERIC)))
        // Boxed doubles do not compare as join keys do.
        && join.rightKeys().stream()
            .noneMatch(column -> join.right().getOutputTypes().get(column).equals(DataType.DOUBLE));
  }

  /** Returns null if the join can repeat a left row. */
  public static @Nullable PlanNode tryInline(Join join, PlanNode left, List<Batch> rightRows) {
    boolean outputsRight = join.type() == JoinType.INNER || join.type() == JoinType.LEFT;

    Map<List<Object>, List<@Nullable Object>> rowByKey = new HashMap<>();
    for (Batch batch : rightRows) {
      for (List<@Nullable Object> row : Vectors.toRows(join.right().getOutputTypes(), batch)) {
        List<Object> key =
            join.rightKeys().stream().map(row::get).filter(Objects::nonNull).toList();
        if (key.size() == join.rightKeys().size()
            && rowByKey.put(key, row) != null
            && outputsRight) {
          return null;
        }
      }
    }
    List<Expression> leftColumns = Expressions.createReferences(left.getOutputTypes());
    // A fixed order makes the expressions of later queries equal, so they can share a derived
    // column.
    JoinInliner inliner =
        new JoinInliner(
            join,
            leftColumns,
            rowByKey.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getKey().hashCode()))
                .map(Map.Entry::getValue)
                .toList());
    PlanNode result =
        switch (join.type()) {
          case LEFT -> left;
          case ANTI ->
              new PlanNode.Filter(
                  left,
                  createPredicate("not", createPredicate("is_true", inliner.createMatchTest())));
          default -> new PlanNode.Filter(left, inliner.createMatchTest());
        };
    if (outputsRight) {
      result =
          new PlanNode.Project(
              result,
              Stream.concat(
                      leftColumns.stream(),
                      IntStream.range(0, inliner.rightTypes.size())
                          .mapToObj(inliner::createRightColumn))
                  .toList());
    }
    return join.condition() == null ? result : new PlanNode.Filter(result, join.condition());
  }

  private Expression createRightColumn(int column) {
    int keyIndex = join.rightKeys().indexOf(column);
    DataType type = rightTypes.get(column);
    return keyIndex >= 0
            && join.type() == JoinType.INNER
            && leftKeys.get(keyIndex).type().equals(type)
        ? leftKeys.get(keyIndex)
        : createLookup(listValues(column), type);
  }

  private Expression createMatchTest() {
    if (leftKeys.size() != 1 || rows.isEmpty() || rows.size() > MAX_IN_LIST_SIZE) {
      return createLookup(Collections.nCopies(rows.size(), 1L), DataType.BOOLEAN);
    }
    Expression key = leftKeys.getFirst();
    return createPredicate(
        "in",
        Stream.concat(
                Stream.of(key),
                listValues(join.rightKeys().getFirst()).stream()
                    .map(value -> new Literal(value, key.type())))
            .toArray(Expression[]::new));
  }

  /** Returns the element of {@code values} for the matching right row, or NULL. */
  private Expression createLookup(List<? extends @Nullable Object> values, DataType type) {
    if (rows.isEmpty() || leftKeys.isEmpty()) {
      return new Literal(rows.isEmpty() ? null : values.getFirst(), type);
    }
    return Expressions.createLookup(
        leftKeys, join.rightKeys().stream().map(this::listValues).toList(), values, type);
  }

  private List<@Nullable Object> listValues(int column) {
    return rows.stream().<@Nullable Object>map(row -> row.get(column)).toList();
  }

  private static Expression createPredicate(String function, Expression... arguments) {
    return new Call(function, List.of(arguments), DataType.BOOLEAN);
  }
}
