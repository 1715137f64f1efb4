package io.loglake.scan.ordered;

import io.loglake.core.table.TableDefinition;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a plan that {@link KeyColumns} accepts. They compute only the columns that a
 * consumer reads, so a key that only groups and joins rows is never decoded.
 */
final class KeyedPlan {
  final List<ScanInput> scans = new ArrayList<>();
  final KeyedOperator root;
  final BitSet outputColumns;
  final boolean isStreamed;
  final boolean isAggregated;

  private final ScanScope scope;

  /** Outputs the rows of {@code node}, or the input of {@code consumer} if they have one. */
  KeyedPlan(ScanScope scope, PlanNode node, @Nullable FinalAggregate consumer, boolean isStreamed) {
    this.scope = scope;
    this.isStreamed = isStreamed;
    isAggregated = consumer != null;
    if (consumer == null) {
      outputColumns = new BitSet();
      outputColumns.set(0, node.getOutputTypes().size());
      root = createOperator(node, outputColumns);
    } else {
      outputColumns = CallInput.findColumns(consumer.plan.calls());
      consumer.plan.groupColumns().forEach(outputColumns::set);
      root = consumer.appendMarks(createOperator(node, consumer.findInputColumns()));
    }
  }

  /** Returns null unless {@code node} reads only {@code table}, and each key separately. */
  static @Nullable KeyColumns findKeyColumns(TableDefinition table, PlanNode node) {
    return KeyColumns.find(
        node, tableId -> tableId == table.tableId() ? table.schema().bucketFieldId() : null);
  }

  private KeyColumns getKeyColumns(PlanNode node) {
    return Objects.requireNonNull(findKeyColumns(scope.getDefinition(), node));
  }

  private KeyedOperator createOperator(PlanNode node, BitSet outputs) {
    if (ScanPipeline.tryMatch(node) instanceof ScanPipeline pipeline) {
      return createScan(pipeline, outputs);
    }
    return switch (node) {
      case PlanNode.Filter filter -> {
        BitSet inputs = Expressions.findColumns(filter.predicate());
        inputs.or(outputs);
        yield new KeyedFilter(createOperator(filter.input(), inputs), filter.predicate(), outputs);
      }
      case PlanNode.Project project ->
          createProject(project.input(), project.expressions(), outputs);
      case PlanNode.Aggregate aggregate -> createAggregate(aggregate, outputs);
      case PlanNode.Window window -> createWindow(window, outputs);
      case PlanNode.Join join -> createJoin(join, outputs);
      default ->
          throw new IllegalArgumentException("Plan node has no keyed operator: node=" + node);
    };
  }

  private KeyedOperator createScan(ScanPipeline matched, BitSet outputs) {
    ScanTask task = isStreamed ? null : scope.createTask(TableRead.of(matched, scope.getSchema()));
    ScanPipeline pipeline = task == null ? matched : task.pipeline;
    List<Integer> indexes =
        KeyedProject.findInputColumns(pipeline.outputs(), outputs).stream().boxed().toList();
    scans.add(
        new ScanInput(
            pipeline, task, indexes.stream().map(pipeline.scan().columns()::get).toList()));
    List<Expression> expressions =
        pipeline.outputs().stream()
            .map(
                output ->
                    Expressions.replaceColumns(
                        output,
                        column ->
                            new ColumnReference(indexes.indexOf(column.index()), column.type())))
            .toList();
    return new KeyedProject(new KeyedOperator.Scan(scans.size() - 1), expressions, outputs);
  }

  private KeyedOperator createProject(
      PlanNode input, List<Expression> expressions, BitSet outputs) {
    return new KeyedProject(
        createOperator(input, KeyedProject.findInputColumns(expressions, outputs)),
        expressions,
        outputs);
  }

  private KeyedOperator createAggregate(PlanNode.Aggregate node, BitSet outputs) {
    List<Integer> otherColumns = getKeyColumns(node.input()).removeKeys(node.groupColumns());
    BitSet copiedColumns = new BitSet();
    outputs.get(0, node.groupColumns().size()).stream()
        .forEach(output -> copiedColumns.set(node.groupColumns().get(output)));
    BitSet inputs = CallInput.findColumns(node.calls());
    inputs.or(copiedColumns);
    otherColumns.forEach(inputs::set);
    return new KeyedAggregate(
        createOperator(node.input(), inputs), node, otherColumns, copiedColumns);
  }

  private KeyedOperator createWindow(PlanNode.Window node, BitSet outputs) {
    List<Integer> otherColumns = getKeyColumns(node.input()).removeKeys(node.partitionColumns());
    BitSet copiedColumns = outputs.get(0, node.input().getOutputTypes().size());
    BitSet inputs = CallInput.findColumns(node.calls());
    inputs.or(copiedColumns);
    otherColumns.forEach(inputs::set);
    node.ordering().forEach(key -> inputs.set(key.column()));
    return new KeyedWindow(createOperator(node.input(), inputs), node, otherColumns, copiedColumns);
  }

  private KeyedOperator createJoin(PlanNode.Join node, BitSet outputs) {
    int leftWidth = node.left().getOutputTypes().size();

    List<Integer> equalities =
        KeyColumns.listOtherEqualities(
            node, getKeyColumns(node.left()).exact(), getKeyColumns(node.right()).exact());
    JoinOperands operands = new JoinOperands(node, equalities);
    return new KeyedJoin(
        node.type(),
        createSide(
            node.left(),
            operands.left,
            equalities.stream().map(node.leftKeys()::get).toList(),
            outputs.get(0, leftWidth)),
        createSide(
            node.right(),
            operands.right,
            equalities.stream().map(node.rightKeys()::get).toList(),
            outputs.get(leftWidth, Math.max(leftWidth, outputs.length()))),
        operands.compileCondition());
  }

  private KeyedJoin.Side createSide(
      PlanNode input, JoinOperands.Side operands, List<Integer> otherKeys, BitSet outputs) {
    BitSet inputs = (BitSet) outputs.clone();
    inputs.or(operands.readColumns());
    otherKeys.forEach(inputs::set);
    return new KeyedJoin.Side(
        createProject(input, operands.expressions(), inputs),
        input.getOutputTypes(),
        otherKeys,
        outputs);
  }
}
