package io.loglake.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.engine.value.BatchCodec;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.RecordCodec;
import io.loglake.engine.value.ValueOrder;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds and runs plans over in-memory rows. */
final class Plans {
  private final List<List<Batch>> inputs = new ArrayList<>();

  /** Cuts {@code rows} into batches of random sizes and dictionary-encodes some text vectors. */
  PlanNode addInput(List<DataType> types, List<? extends List<?>> rows, Random random) {
    List<Batch> batches = new ArrayList<>();
    for (int start = 0, end; start < rows.size(); start = end) {
      end = Math.min(rows.size(), start + random.nextInt(1 + Math.max(3, rows.size() / 3)));
      Batch batch = Vectors.createBatch(types, rows.subList(start, end));
      batches.add(
          new Batch(
              IntStream.range(0, types.size())
                  .mapToObj(
                      index ->
                          types.get(index).equals(DataType.VARCHAR) && random.nextBoolean()
                              ? encodeText((BytesVector) batch.getColumn(index))
                              : batch.getColumn(index))
                  .toList(),
              batch.rowCount()));
    }
    return addBatches(types, batches);
  }

  PlanNode addBatches(List<DataType> types, List<Batch> batches) {
    inputs.add(batches);
    return new PlanNode.Input(inputs.size() - 1, types);
  }

  /** The dictionary has duplicates, and an unused entry for each NULL. */
  static DictionaryVector encodeText(BytesVector text) {
    return new DictionaryVector(
        IntStream.range(0, text.size()).map(row -> text.isNull(row) ? -1 : row).toArray(),
        new BytesVector(text.bytes(), text.offsets(), null, text.size()),
        text.size());
  }

  PlanSource getSource() {
    return node ->
        node instanceof PlanNode.Input input ? BatchStream.of(inputs.get(input.inputId())) : null;
  }

  /**
   * Sends the plan through JSON and the result through the batch codec, and checks that all memory
   * is released.
   */
  List<Batch> readBatches(PlanNode plan) {
    SimpleQueryContext context = new SimpleQueryContext();
    PlanNode decoded = RecordCodec.decode(RecordCodec.encode(plan), plan.getClass());
    assertThat(decoded).isEqualTo(plan);
    List<Batch> batches = Engine.execute(decoded, getSource(), context).readAll();
    assertThat(context.getReservedBytes()).isZero();
    return BatchCodec.decode(ByteBuffer.wrap(BatchCodec.encode(batches)));
  }

  List<List<Object>> readRows(PlanNode plan) {
    return readBatches(plan).stream()
        .flatMap(batch -> Vectors.toRows(plan.getOutputTypes(), batch).stream())
        .toList();
  }

  static AggregateCall createCall(
      String function, List<DataType> inputTypes, Integer... arguments) {
    return new AggregateCall(
        function,
        List.of(arguments),
        List.of(),
        false,
        -1,
        List.of(),
        AggregateCatalog.resolveAggregate(
                function, Stream.of(arguments).map(inputTypes::get).toList())
            .resultType());
  }

  static AggregateCall modifyCall(AggregateCall call, boolean distinct, int filterColumn) {
    return new AggregateCall(
        call.function(),
        call.arguments(),
        call.constants(),
        distinct,
        filterColumn,
        call.ordering(),
        call.type());
  }

  static List<List<Object>> sortRows(List<List<Object>> rows) {
    return rows.stream().sorted(ValueOrder::compareBoxed).toList();
  }

  static List<List<Object>> generateRows(
      List<DataType> types, int rowCount, int cardinality, Random random) {
    return Stream.<List<Object>>generate(
            () -> types.stream().map(type -> generateValue(type, cardinality, random)).toList())
        .limit(rowCount)
        .toList();
  }

  /** Returns NULL, a boundary value or one of about {@code cardinality} ordinary values. */
  static Object generateValue(DataType type, int cardinality, Random random) {
    if (random.nextInt(10) == 0) {
      return null;
    }
    long number = random.nextInt(cardinality) - cardinality / 3;
    boolean isBoundary = random.nextInt(50) == 0;
    return switch (type.kind()) {
      case BOOLEAN -> (long) random.nextInt(2);
      case BIGINT ->
          isBoundary
              ? List.of(
                      Long.MIN_VALUE,
                      Long.MAX_VALUE,
                      0x8BAD_F00D_0000_0000L,
                      0x8BAD_F00D_0000_0001L,
                      0x8BAD_F00D_FFFF_FFFFL)
                  .get(random.nextInt(5))
              : (Long) (number * 1_000_003);
      case DOUBLE -> isBoundary ? Double.NaN : number / 4.0;
      case NUMERIC ->
          isBoundary ? BigDecimal.TEN.pow(30).setScale(2) : BigDecimal.valueOf(number, 2);
      case VARCHAR ->
          isBoundary
              ? ""
              : List.of("a", "common prefix ", "\uFFFD", "😀", "x".repeat(150), "a\0")
                      .get(Math.floorMod(number, 6))
                  + number;
      case INTERVAL ->
          isBoundary
              ? new Interval(Integer.MIN_VALUE, Integer.MAX_VALUE, Long.MIN_VALUE)
              : new Interval((int) number % 14, (int) -number % 3, number * 1001);
      case BINARY -> new byte[] {(byte) number};
      case MAP ->
          isBoundary
              ? Collections.singletonMap("k", null)
              : number % 3 == 0 ? Map.of() : Map.of("k", "v" + number);
      case ARRAY -> Arrays.asList(generateValue(type.elementType(), cardinality, random), null);
      default -> number;
    };
  }
}
