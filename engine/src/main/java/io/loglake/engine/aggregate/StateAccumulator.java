package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link GroupState} per group, created on the group's first row. */
final class StateAccumulator implements Accumulator {
  private static final int STATE_OVERHEAD_BYTES = 112;
  private final Supplier<? extends GroupState> stateFactory;
  private final AggregateStep step;
  private final DataType resultType;
  private final boolean keepsNulls;
  private final MemoryAccount memory;
  private @Nullable Object[] states = new Object[0];

  StateAccumulator(
      Supplier<? extends GroupState> stateFactory,
      AggregateCall call,
      boolean keepsNulls,
      MemoryAccount memory) {
    this.stateFactory = stateFactory;
    this.keepsNulls = keepsNulls;
    this.memory = memory;
    step = AggregateStep.parseStep(call.function());
    resultType = call.type();
  }

  @Override
  public void ensureGroups(int groupCount) {
    states = memory.grow(states, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    boolean[] nulls =
        keepsNulls ? null : Batches.combineNulls(arguments.columns(), arguments.rowCount());
    ColumnVector[] columns = arguments.columns().toArray(ColumnVector[]::new);
    BytesVector encodedStates = step.readsStates() ? Vectors.flatten(arguments.getColumn(0)) : null;
    for (int row = 0; row < arguments.rowCount(); row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      GroupState state = (GroupState) states[groups[row]];
      if (state == null) {
        memory.reserve(STATE_OVERHEAD_BYTES);
        state = stateFactory.get();
        states[groups[row]] = state;
      }
      if (encodedStates == null) {
        state.addRow(columns, row);
      } else {
        ((GroupState.Mergeable) state)
            .mergeState(
                new ByteReader(
                    ByteBuffer.wrap(
                        encodedStates.bytes(),
                        encodedStates.offsets()[row],
                        encodedStates.getLength(row))));
      }
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    VectorBuilder results = new VectorBuilder(resultType);
    for (int group = start; group < start + count; group++) {
      GroupState state = (GroupState) states[group];
      if (!step.writesStates()) {
        results.appendValue((state == null ? stateFactory.get() : state).computeResult());
      } else if (state == null) {
        results.appendNull();
      } else {
        ByteWriter writer = new ByteWriter();
        ((GroupState.Mergeable) state).writeState(writer);
        results.appendValue(writer.toByteArray());
      }
    }
    return results.build();
  }
}
