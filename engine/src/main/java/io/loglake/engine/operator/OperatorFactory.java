package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.Spiller;
import io.loglake.engine.operator.MultiPassStream.KeyedInput;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Translates plan nodes to operators. A node is offered to the source when its first batch is read.
 */
public final class OperatorFactory {
  /** Returns a join's table, built in {@code memory} unless it is shared. */
  @FunctionalInterface
  public interface JoinTableProvider {
    JoinTable getTable(PlanNode.Join join, Supplier<BatchStream> rightInput, MemoryAccount memory);
  }

  private static final Expression UNUSED_COLUMN = new Expression.Literal(0L, DataType.BIGINT);

  private final PlanSource source;
  private final QueryContext context;
  private final JoinTableProvider joinTables;

  public OperatorFactory(PlanSource source, QueryContext context, JoinTableProvider joinTables) {
    this.source = source;
    this.context = context;
    this.joinTables = joinTables;
  }

  public BatchStream open(PlanNode node) {
    return open(node, null);
  }

  /** The consumer reads only {@code usedColumns}, or all columns if that is null. */
  private BatchStream open(PlanNode node, @Nullable BitSet usedColumns) {
    if (node instanceof PlanNode.Filter
        && usedColumns != null
        && usedColumns.cardinality() < node.getOutputTypes().size()) {
      // The projection tells the source that it need not decode the columns that only the filter
      // reads.
      return open(
          new PlanNode.Project(
              node,
              Expressions.createReferences(node.getOutputTypes()).stream()
                  .map(
                      column ->
                          usedColumns.get(((Expression.ColumnReference) column).index())
                              ? column
                              : UNUSED_COLUMN)
                  .toList()));
    }
    return new LazyStream(
        List.of(
            () -> {
              BatchStream stream = source.tryOpen(node);
              return stream == null ? createOperator(node, usedColumns) : stream;
            }));
  }

  private BatchStream createOperator(PlanNode node, @Nullable BitSet usedColumns) {
    return switch (node) {
      case PlanNode.TableScan _, PlanNode.Input _ ->
          throw new IllegalStateException("The plan source has no rows for leaf " + node);
      case PlanNode.Filter filter ->
          createProject(
              filter.input(),
              filter.predicate(),
              Expressions.createReferences(filter.getOutputTypes()));
      case PlanNode.Project project when project.input() instanceof PlanNode.Filter filter -> {
        BatchStream filtered = source.tryOpen(filter);
        yield filtered == null
            ? createProject(filter.input(), filter.predicate(), project.expressions())
            : createProjectOver(filtered, project);
      }
      case PlanNode.Project project -> createProject(project.input(), null, project.expressions());
      case PlanNode.Aggregate aggregate
          when DistinctCountFusion.tryMatch(aggregate) instanceof DistinctCountFusion fusion ->
          openAggregate(
              fusion.total(),
              aggregate.groupColumns(),
              () ->
                  openAggregate(
                      fusion.perPass(),
                      ((PlanNode.Aggregate) aggregate.input()).groupColumns(),
                      () -> open(fusion.perPass().input())));
      case PlanNode.Aggregate aggregate ->
          openAggregate(
              aggregate,
              aggregate.groupColumns(),
              () -> open(aggregate.input(), AggregateOperator.findInputColumns(aggregate)));
      case PlanNode.Sort sort ->
          sort.keys().isEmpty()
              ? new LimitOperator(open(sort.input()), sort.offset(), sort.limit(), context)
              : new SortOperator(open(sort.input()), sort, context);
      case PlanNode.Join join ->
          openInPasses(
              join,
              List.of(
                  new KeyedInput(() -> open(join.left()), join.leftKeys()),
                  new KeyedInput(() -> open(join.right()), join.rightKeys())),
              pass ->
                  new JoinOperator(
                      pass.openInput(0),
                      memory ->
                          pass.hasAllKeys()
                              ? joinTables.getTable(join, () -> pass.openInput(1), memory)
                              : new JoinTable(pass.openInput(1), join, memory),
                      join,
                      usedColumns == null ? selectAllColumns(join) : usedColumns,
                      pass));
      case PlanNode.Window window ->
          openInPasses(
              window,
              List.of(new KeyedInput(() -> open(window.input()), window.partitionColumns())),
              pass -> new WindowOperator(pass.openInput(0), window, pass));
      case PlanNode.Replicate replicate ->
          new ReplicateOperator(open(replicate.input()), replicate.countColumn(), context);
      case PlanNode.UnionAll union ->
          new LazyStream(
              union.inputs().stream()
                  .<Supplier<BatchStream>>map(input -> () -> open(input))
                  .toList());
    };
  }

  /** Returns whether the operator of {@code node} may open its inputs again to save memory. */
  public static boolean canRunInPasses(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate -> !aggregate.groupColumns().isEmpty();
      case PlanNode.Join join -> !join.leftKeys().isEmpty();
      case PlanNode.Window window -> !window.partitionColumns().isEmpty();
      default -> false;
    };
  }

  /** If memory is scarce, aggregates one hash partition of {@code passColumns} at a time. */
  private BatchStream openAggregate(
      PlanNode.Aggregate aggregate, List<Integer> passColumns, Supplier<BatchStream> input) {
    return openInPasses(
        aggregate,
        List.of(new KeyedInput(input, passColumns)),
        pass -> new AggregateOperator(pass.openInput(0), aggregate, pass));
  }

  private BatchStream openInPasses(
      PlanNode node,
      List<KeyedInput> inputs,
      Function<MultiPassStream.Pass, BatchStream> operatorFactory) {
    boolean isRepeatable = node.getChildren().stream().allMatch(PlanNode::isRepeatableScan);
    Spiller spiller = isRepeatable || !canReopen(node) ? null : context.getSpiller();
    return canRunInPasses(node) && (isRepeatable || spiller != null)
        ? new MultiPassStream(inputs, operatorFactory, spiller, context)
        : operatorFactory.apply(MultiPassStream.Pass.createSingle(inputs, context));
  }

  private boolean canReopen(PlanNode node) {
    return node instanceof PlanNode.Input
        ? source.canReopenInputs()
        : node.getChildren().stream().allMatch(this::canReopen);
  }

  private BatchStream createProject(
      PlanNode input, @Nullable Expression predicate, List<Expression> expressions) {
    BitSet usedColumns = predicate == null ? new BitSet() : Expressions.findColumns(predicate);
    expressions.forEach(expression -> usedColumns.or(Expressions.findColumns(expression)));
    return new ProjectOperator(open(input, usedColumns), predicate, expressions, context);
  }

  private BatchStream createProjectOver(BatchStream openInput, PlanNode.Project project) {
    LazyStream input = new LazyStream(openInput);
    try {
      return new ProjectOperator(input, null, project.expressions(), context);
    } catch (RuntimeException exception) {
      input.close();
      throw exception;
    }
  }

  private static BitSet selectAllColumns(PlanNode node) {
    BitSet columns = new BitSet();
    columns.set(0, node.getOutputTypes().size());
    return columns;
  }
}
