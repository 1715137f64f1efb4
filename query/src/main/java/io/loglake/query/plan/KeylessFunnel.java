package io.loglake.query.plan;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a funnel whose unit lacks the bucket key, such as a session. Nearly every
 * session has one key, and for those the key can be added to GROUP BY, so that no event leaves its
 * shard. A first pass finds the others, the <em>shared</em> identifiers.
 */
final class KeylessFunnel {
  /**
   * With more shared identifiers, their predicate would be too large, and all events are merged.
   */
  static final int MAX_SHARED_COUNT = StageFactory.MAX_INLINED_ROW_COUNT;

  private final PlanNode.Aggregate funnel;

  /** The operators between the funnel and the outer aggregate, lowest first. */
  private final List<PlanNode> operators;

  /** The positions of the identifier: the funnel's group columns that the outer aggregate drops. */
  private final List<Integer> identifierPositions;

  private KeylessFunnel(
      PlanNode.Aggregate funnel, List<PlanNode> operators, List<Integer> identifierPositions) {
    this.funnel = funnel;
    this.operators = operators;
    this.identifierPositions = identifierPositions;
  }

  /** Returns null unless {@code outer} reads a funnel through filters and projections. */
  static @Nullable KeylessFunnel tryMatch(PlanNode.Aggregate outer) {
    List<PlanNode> operators = new ArrayList<>();
    PlanNode node = outer.input();
    for (;
        node instanceof PlanNode.Project || node instanceof PlanNode.Filter;
        node = node.getChildren().getFirst()) {
      operators.addFirst(node);
    }
    if (!(node instanceof PlanNode.Aggregate funnel) || !isFunnelByUnit(funnel)) {
      return null;
    }
    List<Integer> positions = new ArrayList<>();
    for (int position = 0; position < funnel.groupColumns().size(); position++) {
      if (Collections.disjoint(findCopies(operators, position), outer.groupColumns())
          && GroupPredicates.supportsType(funnel.getOutputTypes().get(position))) {
        positions.add(position);
      }
    }
    return positions.isEmpty() ? null : new KeylessFunnel(funnel, operators, positions);
  }

  /** Returns the outputs of {@code operators} that equal the funnel's output {@code column}. */
  private static Set<Integer> findCopies(List<PlanNode> operators, int column) {
    Set<Integer> copies = Set.of(column);
    for (PlanNode operator : operators) {
      copies = StageBuilder.mapColumns(operator, copies);
    }
    return copies;
  }

  /**
   * Returns {@code outer} without DISTINCT in the counts whose argument differs for all units of a
   * group.
   */
  PlanNode.Aggregate removeRedundantDistinct(PlanNode.Aggregate outer) {
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : outer.calls()) {
      List<Integer> columns =
          Stream.concat(outer.groupColumns().stream(), call.arguments().stream()).toList();
      boolean isRedundant =
          call.function().equals("count")
              && IntStream.range(0, funnel.groupColumns().size())
                  .noneMatch(
                      position -> Collections.disjoint(findCopies(operators, position), columns));
      calls.add(
          isRedundant
              ? new AggregateCall(
                  "count",
                  call.arguments(),
                  List.of(),
                  false,
                  call.filterColumn(),
                  List.of(),
                  call.type())
              : call);
    }
    // A top-N finds its aggregate by identity.
    return calls.equals(outer.calls())
        ? outer
        : new PlanNode.Aggregate(outer.input(), outer.groupColumns(), calls);
  }

  static boolean isFunnelByUnit(PlanNode.Aggregate aggregate) {
    return !aggregate.groupColumns().isEmpty()
        && aggregate.calls().stream()
            .anyMatch(call -> AggregateCall.FUNNEL_FUNCTIONS.contains(call.function()));
  }

  PlanNode.Aggregate getFunnel() {
    return funnel;
  }

  /** Returns whether the other methods apply to {@code rows}, the funnel's input. */
  boolean canAddKey(StageBuilder rows) {
    return rows.placement() instanceof StagePlacement.Shards shards
        && !rows.isPartitionedBy(funnel.groupColumns())
        && isScanOfTable(rows.plan(), shards.getTableId());
  }

  /** Returns each identifier once for each of its keys. */
  StageBuilder listIdentifiers(StageBuilder rows) {
    TableSchema schema = getSchema(rows);
    PlanNode input =
        appendColumn(
            appendColumn(rows.plan(), schema.getColumn(schema.bucketFieldId())),
            schema.getColumn(schema.timeFieldId()));
    List<Expression> inputColumns = Expressions.createReferences(input.getOutputTypes());
    List<Expression> columns = new ArrayList<>(listIdentifierColumns());
    columns.addAll(inputColumns.subList(inputColumns.size() - 2, inputColumns.size()));
    columns.add(new Literal(1L, DataType.BOOLEAN));
    // A funnel of one step reads no times, and its kernel finds units without decoding their keys.
    int keyColumn = identifierPositions.size();
    PlanNode units =
        new PlanNode.Aggregate(
            new PlanNode.Project(input, columns),
            IntStream.rangeClosed(0, keyColumn).boxed().toList(),
            List.of(
                new AggregateCall(
                    AggregateCall.FUNNEL_FUNCTION,
                    List.of(keyColumn + 1, keyColumn + 2),
                    List.of(new Literal(0L, DataType.BIGINT)),
                    false,
                    -1,
                    List.of(),
                    DataType.INTEGER)));
    return placeOnShards(
        new PlanNode.Project(
            units, Expressions.createReferences(units.getOutputTypes().subList(0, keyColumn))),
        rows);
  }

  /**
   * Returns up to one more than {@link #MAX_SHARED_COUNT} of the repeated rows of {@code
   * identifiers}.
   */
  PlanNode.Sort selectSharedIdentifiers(PlanNode identifiers) {
    int countColumn = identifierPositions.size();
    PlanNode counts =
        new PlanNode.Aggregate(
            identifiers,
            IntStream.range(0, countColumn).boxed().toList(),
            List.of(
                new AggregateCall(
                    "count", List.of(), List.of(), false, -1, List.of(), DataType.BIGINT)));
    Expression isShared =
        FunctionCatalog.createCall(
            ">",
            List.of(
                new ColumnReference(countColumn, DataType.BIGINT),
                new Literal(1L, DataType.BIGINT)));
    return new PlanNode.Sort(
        new PlanNode.Filter(counts, isShared), List.of(), 0, MAX_SHARED_COUNT + 1);
  }

  /**
   * Returns a predicate over the funnel's input that accepts at least {@code identifiers}, and all
   * or none of the rows of each unit.
   */
  Expression matchIdentifiers(List<List<@Nullable Object>> identifiers) {
    List<Expression> columns = listIdentifierColumns();
    return GroupPredicates.combinePredicates(
        "and",
        IntStream.range(0, columns.size())
            .mapToObj(index -> GroupPredicates.matchValues(columns.get(index), identifiers, index))
            .toList());
  }

  /** Returns the funnel's output for {@code rows} that have no shared identifier. */
  StageBuilder computeOnShards(StageBuilder rows) {
    TableSchema schema = getSchema(rows);
    List<Integer> groupColumns = new ArrayList<>(funnel.groupColumns());
    groupColumns.add(rows.plan().getOutputTypes().size());
    PlanNode units =
        new PlanNode.Aggregate(
            appendColumn(rows.plan(), schema.getColumn(schema.bucketFieldId())),
            groupColumns,
            funnel.calls());
    List<Expression> columns =
        new ArrayList<>(Expressions.createReferences(units.getOutputTypes()));
    columns.remove(funnel.groupColumns().size());
    return placeOnShards(new PlanNode.Project(units, columns), rows);
  }

  /** Returns the input of the outer aggregate for some of the funnel's output. */
  StageBuilder appendOperators(StageBuilder units) {
    for (PlanNode operator : operators) {
      units = units.append(operator);
    }
    return units;
  }

  private List<Expression> listIdentifierColumns() {
    List<Expression> columns = Expressions.createReferences(funnel.input().getOutputTypes());
    return identifierPositions.stream().map(funnel.groupColumns()::get).map(columns::get).toList();
  }

  private static StageBuilder placeOnShards(PlanNode plan, StageBuilder rows) {
    return new StageBuilder(plan, rows.placement(), rows.inputs(), null, true);
  }

  private static TableSchema getSchema(StageBuilder rows) {
    return ((StagePlacement.Shards) rows.placement()).table().getDefinition().schema();
  }

  /**
   * Returns whether {@code node} gives the same rows of one table each time, perhaps those of a
   * cohort.
   */
  private static boolean isScanOfTable(PlanNode node, long tableId) {
    boolean isRepeatable =
        switch (node) {
          case PlanNode.TableScan scan -> scan.tableId() == tableId;
          case PlanNode.Filter filter -> Expressions.isDeterministic(filter.predicate());
          case PlanNode.Project project ->
              project.expressions().stream().allMatch(Expressions::isDeterministic);
          case PlanNode.Join join ->
              join.condition() == null
                  && (join.type() == PlanNode.JoinType.SEMI
                      || join.type() == PlanNode.JoinType.ANTI);
          default -> false;
        };
    return isRepeatable
        && node.getChildren().stream().allMatch(child -> isScanOfTable(child, tableId));
  }

  /**
   * Returns {@code node}, which {@link #isScanOfTable}, with {@code column} after its other
   * outputs.
   */
  private static PlanNode appendColumn(PlanNode node, Column column) {
    if (node instanceof PlanNode.TableScan scan) {
      List<Column> columns =
          Stream.concat(scan.columns().stream(), Stream.of(column)).distinct().toList();
      List<Expression> outputs =
          new ArrayList<>(Expressions.createReferences(scan.getOutputTypes()));
      outputs.add(new ColumnReference(columns.indexOf(column), column.type()));
      return new PlanNode.Project(new PlanNode.TableScan(scan.tableId(), columns), outputs);
    }
    List<PlanNode> children = new ArrayList<>(node.getChildren());
    Expression reference =
        new ColumnReference(children.getFirst().getOutputTypes().size(), column.type());
    children.set(0, appendColumn(children.getFirst(), column));
    return node instanceof PlanNode.Project project
        ? new PlanNode.Project(
            children.getFirst(),
            Stream.concat(project.expressions().stream(), Stream.of(reference)).toList())
        : node.withChildren(children);
  }
}
