package io.loglake.engine.function;

import static io.loglake.core.type.DataType.BIGINT;
import static io.loglake.core.type.DataType.BOOLEAN;
import static io.loglake.core.type.DataType.INTEGER;
import static io.loglake.core.type.DataType.VARCHAR;
import static io.loglake.engine.function.ScalarRegistry.acceptAnyTypes;
import static io.loglake.engine.function.ScalarRegistry.requireCommonType;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.function.ScalarRegistry.Typing;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.ValueKeys;
import io.loglake.engine.value.ValueOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Comparisons, logic and conditional functions. */
final class ComparisonFunctions {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private ComparisonFunctions() {}

  static void register(ScalarRegistry registry) {
    ScalarRegistry.TypeRule pairRule = requireCommonType(2, 2, _ -> BOOLEAN);
    registry.addGeneric("=", pairRule, _ -> createComparison(true, false, 0));
    registry.addGeneric("<>", pairRule, _ -> createComparison(true, false, 1));
    registry.addGeneric("<", pairRule, _ -> createComparison(false, false, 0));
    registry.addGeneric(">=", pairRule, _ -> createComparison(false, false, 1));
    registry.addGeneric(">", pairRule, _ -> createComparison(false, true, 0));
    registry.addGeneric("<=", pairRule, _ -> createComparison(false, true, 1));
    registry.addGeneric("is_distinct_from", pairRule, _ -> ComparisonFunctions::testDistinct);
    registry.addGeneric(
        "in",
        requireCommonType(2, UNLIMITED, _ -> BOOLEAN),
        ComparisonFunctions::createMembershipTest);
    registry.addGeneric("is_null", acceptAnyTypes(1, 1, BOOLEAN), _ -> createNullTest(0));
    registry.addGeneric("is_not_null", acceptAnyTypes(1, 1, BOOLEAN), _ -> createNullTest(1));
    registry.add("is_true(boolean) boolean", _ -> createTruthTest(1));
    registry.add("is_false(boolean) boolean", _ -> createTruthTest(0));
    registry.add("not(boolean) boolean", _ -> Kernels.mapLongs(value -> value ^ 1));
    registry.addSpecialForm(
        "and or",
        types ->
            types.stream().allMatch(type -> TypeRules.isCoercible(type, BOOLEAN))
                ? new Typing(Collections.nCopies(types.size(), BOOLEAN), BOOLEAN)
                : null);
    registry.addSpecialForm("case", ComparisonFunctions::resolveCase);
    registry.addSpecialForm("coalesce", ComparisonFunctions::resolveChoice);
    registry.addGeneric(
        "nullif",
        types -> types.size() == 2 ? resolveChoice(types) : null,
        _ ->
            (arguments, count) -> {
              ColumnVector distinct = testDistinct(arguments, count);
              int[] positions = new int[count];
              Arrays.setAll(
                  positions, row -> ((LongVector) distinct).values()[row] == 0 ? -1 : row);
              return arguments.getFirst().gather(positions, count);
            });
    registry.addGeneric(
        "check_single_row",
        types ->
            types.size() == 2
                ? new Typing(
                    List.of(BIGINT, Objects.requireNonNullElse(types.get(1), VARCHAR)),
                    Objects.requireNonNullElse(types.get(1), VARCHAR))
                : null,
        _ -> ComparisonFunctions::checkSingleRow);
    registry.addGeneric(
        "greatest", ComparisonFunctions::resolveChoice, call -> createExtremum(call.type(), 1));
    registry.addGeneric(
        "least", ComparisonFunctions::resolveChoice, call -> createExtremum(call.type(), -1));
    // The key of a row value, for count(DISTINCT (a, b)).
    registry.addGeneric(
        "encode_row",
        acceptAnyTypes(0, UNLIMITED, DataType.BINARY),
        call -> Kernels.mapRows(call, true, row -> ValueKeys.encodeValue(row.toList())));
    registry.addGeneric(
        "num_nulls",
        acceptAnyTypes(1, UNLIMITED, INTEGER),
        call ->
            Kernels.mapRows(
                call, true, row -> row.toList().stream().filter(Objects::isNull).count()));
    registry.addGeneric(
        "num_nonnulls",
        acceptAnyTypes(1, UNLIMITED, INTEGER),
        call ->
            Kernels.mapRows(
                call, true, row -> row.toList().stream().filter(Objects::nonNull).count()));
  }

  /** Types a function that returns one of its arguments. */
  private static @Nullable Typing resolveChoice(List<? extends @Nullable DataType> types) {
    DataType type = types.isEmpty() ? null : TypeRules.findResultType(types);
    return type == null ? null : new Typing(Collections.nCopies(types.size(), type), type);
  }

  private static @Nullable Typing resolveCase(List<? extends @Nullable DataType> types) {
    IntPredicate isResult = index -> index % 2 == 1 || index == types.size() - 1;
    DataType common =
        TypeRules.findResultType(
            IntStream.range(0, types.size())
                .filter(isResult)
                .<@Nullable DataType>mapToObj(types::get)
                .toList());
    if (common == null
        || types.size() % 2 == 0
        || !IntStream.range(0, types.size())
            .filter(isResult.negate())
            .allMatch(index -> TypeRules.isCoercible(types.get(index), BOOLEAN))) {
      return null;
    }
    return new Typing(
        IntStream.range(0, types.size())
            .mapToObj(index -> isResult.test(index) ? common : BOOLEAN)
            .toList(),
        common);
  }

  /**
   * Every comparison is "equal" or "less than", of possibly swapped operands, XOR {@code negation}.
   */
  private static Kernel createComparison(boolean isEquality, boolean swapsOperands, long negation) {
    return (arguments, count) -> {
      ColumnVector left = arguments.get(swapsOperands ? 1 : 0);
      ColumnVector right = arguments.get(swapsOperands ? 0 : 1);
      boolean[] nulls = Batches.combineNulls(arguments, count);
      long[] results = new long[count];
      if (left instanceof LongVector(long[] leftValues, _, _)
          && right instanceof LongVector(long[] rightValues, _, _)) {
        if (isEquality) {
          testEqual(leftValues, rightValues, negation, results);
        } else {
          testLess(leftValues, rightValues, negation, results);
        }
      } else {
        for (int row = 0; row < count; row++) {
          if (nulls == null || !nulls[row]) {
            int comparison = ValueOrder.compare(left, row, right, row);
            results[row] = ((isEquality ? comparison == 0 : comparison < 0) ? 1 : 0) ^ negation;
          }
        }
      }
      return new LongVector(results, nulls, count);
    };
  }

  // The next two loops have no branch, so that the JIT compiler vectorizes them.
  private static void testEqual(long[] left, long[] right, long negation, long[] results) {
    for (int row = 0; row < results.length; row++) {
      long difference = left[row] ^ right[row];
      results[row] = ((difference | -difference) >>> 63) ^ 1 ^ negation;
    }
  }

  private static void testLess(long[] left, long[] right, long negation, long[] results) {
    for (int row = 0; row < results.length; row++) {
      long difference = left[row] - right[row];
      results[row] =
          ((difference ^ ((left[row] ^ right[row]) & (difference ^ left[row]))) >>> 63) ^ negation;
    }
  }

  private static ColumnVector testDistinct(List<ColumnVector> arguments, int count) {
    LongVector unequal = (LongVector) createComparison(true, false, 1).apply(arguments, count);
    long[] results = new long[count];
    for (int row = 0; row < count; row++) {
      results[row] =
          !unequal.isNull(row)
              ? unequal.values()[row]
              : arguments.get(0).isNull(row) == arguments.get(1).isNull(row) ? 0 : 1;
    }
    return new LongVector(results, null, count);
  }

  private static Kernel createNullTest(long negation) {
    return (arguments, count) -> {
      boolean[] nulls = Batches.getNulls(arguments.getFirst());
      long[] results = new long[count];
      for (int row = 0; row < count; row++) {
        results[row] = (nulls != null && nulls[row] ? 1 : 0) ^ negation;
      }
      return new LongVector(results, null, count);
    };
  }

  private static Kernel createTruthTest(long expected) {
    return (arguments, count) -> {
      LongVector input = (LongVector) arguments.getFirst();
      long[] results = new long[count];
      for (int row = 0; row < count; row++) {
        results[row] = !input.isNull(row) && input.values()[row] == expected ? 1 : 0;
      }
      return new LongVector(results, null, count);
    };
  }

  /**
   * Tests the first argument against the other arguments of {@code call}, which are all literals.
   */
  private static Kernel createMembershipTest(Call call) {
    DataType type = Kernels.getArgumentType(call, 0);
    List<@Nullable Object> candidates =
        call.arguments().stream()
            .skip(1)
            .<@Nullable Object>map(argument -> ((Literal) argument).value())
            .toList();
    boolean hasNull = candidates.contains(null);
    GroupTable table = new GroupTable(List.of(type), MemoryAccount.createUnlimited());
    table.insertRows(new Batch(List.of(Vectors.createVector(type, candidates)), candidates.size()));
    GroupTable.Finder finder = table.createFinder();
    return (arguments, count) -> {
      int[] groups = finder.findGroups(new Batch(arguments, count));
      long[] results = new long[count];
      for (int row = 0; row < count; row++) {
        results[row] = ~groups[row] >>> 31;
      }
      boolean[] nulls = hasNull ? new boolean[count] : Batches.getNulls(arguments.getFirst());
      for (int row = 0; hasNull && nulls != null && row < count; row++) {
        nulls[row] = groups[row] < 0 || arguments.getFirst().isNull(row);
      }
      return new LongVector(results, nulls, count);
    };
  }

  private static Kernel createExtremum(DataType type, int sign) {
    return (arguments, count) -> {
      VectorBuilder results = new VectorBuilder(type);
      for (int row = 0; row < count; row++) {
        ColumnVector best = arguments.getFirst();
        for (int index = 1; index < arguments.size(); index++) {
          ColumnVector candidate = arguments.get(index);
          if (!candidate.isNull(row)
              && (best.isNull(row) || sign * ValueOrder.compare(candidate, row, best, row) > 0)) {
            best = candidate;
          }
        }
        results.appendFrom(best, row);
      }
      return results.build();
    };
  }

  /** Returns the value of a scalar subquery, given the number of rows that it matched. */
  private static ColumnVector checkSingleRow(List<ColumnVector> arguments, int count) {
    LongVector rowCounts = (LongVector) arguments.getFirst();
    for (int row = 0; row < count; row++) {
      if (!rowCounts.isNull(row) && rowCounts.values()[row] > 1) {
        throw new LogLakeException(
            ErrorCode.CARDINALITY_VIOLATION,
            "More than one row returned by a subquery used as an expression");
      }
    }
    return arguments.getLast();
  }
}
