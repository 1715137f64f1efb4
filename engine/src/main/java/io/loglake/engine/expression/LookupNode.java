package io.loglake.engine.expression;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import java.util.List;
import java.util.Objects;

/** Evaluates {@link Expressions#LOOKUP_FUNCTION}. */
final class LookupNode implements ExpressionNode {
  private final List<ExpressionNode> keys;
  private final GroupTable.Finder finder;
  private final ColumnVector values;

  LookupNode(Call call, List<ExpressionNode> keys) {
    this.keys = keys;
    List<ColumnVector> arrays =
        call.arguments().stream().skip(keys.size()).map(LookupNode::readArray).toList();
    MemoryAccount memory = MemoryAccount.createUnlimited();
    values = Batches.encodeSmallText(arrays.getLast(), call.type(), memory);
    GroupTable table =
        new GroupTable(
            call.arguments().stream().limit(keys.size()).map(Expression::type).toList(), memory);
    // The keys are distinct, so the group id of each is its position.
    table.insertRows(new Batch(arrays.subList(0, keys.size()), values.size()));
    finder = table.createFinder();
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    Batch rowKeys =
        new Batch(keys.stream().map(key -> key.evaluateRows(rows)).toList(), rows.count());
    return values.gather(finder.findGroups(rowKeys), rows.count());
  }

  private static ColumnVector readArray(Expression array) {
    return Vectors.createVector(
        Objects.requireNonNull(array.type().elementType()),
        (List<?>) Objects.requireNonNull(((Literal) array).value()));
  }
}
