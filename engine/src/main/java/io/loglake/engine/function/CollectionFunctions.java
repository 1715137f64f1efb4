package io.loglake.engine.function;

import static io.loglake.core.type.DataType.BOOLEAN;
import static io.loglake.core.type.DataType.INTEGER;
import static io.loglake.core.type.DataType.VARCHAR;
import static java.util.Objects.requireNonNull;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.engine.function.ScalarRegistry.TypeRule;
import io.loglake.engine.function.ScalarRegistry.Typing;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.ValueOrder;
import io.loglake.engine.value.ValueText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Map and array functions. Array indexes count from 1. */
final class CollectionFunctions {
  private CollectionFunctions() {}

  static void register(ScalarRegistry registry) {
    registerMapFunctions(registry);
    registerArrayFunctions(registry);
    registerElementFunctions(registry);
  }

  private static void registerMapFunctions(ScalarRegistry registry) {
    registry.add(
        "element_at ->>(map, text) text",
        call -> {
          EntryFinder finder = new EntryFinder(call);
          return (arguments, count) ->
              ((MapVector) arguments.getFirst())
                  .values()
                  .gather(finder.findEntries(arguments, count), count);
        });
    registry.add(
        "map_contains_key ?(map, text) boolean",
        call -> {
          EntryFinder finder = new EntryFinder(call);
          return (arguments, count) ->
              new LongVector(
                  Arrays.stream(finder.findEntries(arguments, count))
                      .mapToLong(entry -> entry < 0 ? 0 : 1)
                      .toArray(),
                  Batches.combineNulls(arguments, count),
                  count);
        });
    registry.add(
        "cardinality(map) integer",
        _ ->
            (arguments, count) -> {
              MapVector maps = (MapVector) arguments.getFirst();
              return new LongVector(
                  IntStream.range(0, count)
                      .mapToLong(row -> maps.offsets()[row + 1] - maps.offsets()[row])
                      .toArray(),
                  maps.nulls(),
                  count);
            });

    registry.addRows("map_keys(map) text[]", row -> new ArrayList<>(row.getMap(0).keySet()));
    registry.addRows("map_values(map) text[]", row -> new ArrayList<>(row.getMap(0).values()));
  }

  private static void registerArrayFunctions(ScalarRegistry registry) {
    registry.addGeneric(
        "array",
        types ->
            ScalarRegistry.requireCommonType(
                    0, Integer.MAX_VALUE, CollectionFunctions::createArrayType)
                .resolve(replaceDecimals(types)),
        call -> Kernels.mapRows(call, true, Arguments::toList));
    registry.addGenericRows(
        "element_at",
        requireArray(elementType -> elementType, INTEGER),
        row ->
            row.getInt(1) < 1 || row.getInt(1) > row.getList(0).size()
                ? null
                : row.getList(0).get(row.getInt(1) - 1));
    registry.addGenericRows(
        "cardinality", requireArray(_ -> INTEGER), row -> row.getList(0).size());
    registry.addGenericRows(
        "array_length array_upper",
        requireArray(_ -> INTEGER, INTEGER),
        row -> row.getInt(1) != 1 || row.getList(0).isEmpty() ? null : row.getList(0).size());
    registry.addGenericRows(
        "array_lower",
        requireArray(_ -> INTEGER, INTEGER),
        row -> row.getInt(1) != 1 || row.getList(0).isEmpty() ? null : 1);
    registry.addGenericRows(
        "array_slice",
        requireArray(DataType::createArray, INTEGER, INTEGER),
        row -> {
          int end = Math.clamp(row.getLong(2), 0, row.getList(0).size());
          return new ArrayList<>(
              row.getList(0).subList(Math.clamp(row.getLong(1) - 1, 0, end), end));
        });
    for (TypeRule rule :
        List.of(
            requireArray(_ -> VARCHAR, VARCHAR), requireArray(_ -> VARCHAR, VARCHAR, VARCHAR))) {
      registry.addGeneric(
          "array_to_string",
          rule,
          call -> Kernels.mapRows(call, true, row -> joinElements(call, row)));
    }
  }

  private static @Nullable String joinElements(Call call, Arguments row) {
    if (row.getNullable(0) == null || row.getNullable(1) == null) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    for (Object element : row.getList(0)) {
      if (element != null) {
        parts.add(
            ValueText.format(
                element, requireNonNull(Kernels.getArgumentType(call, 0).elementType())));
      } else if (row.size() > 2 && row.getNullable(2) instanceof String nullText) {
        parts.add(nullText);
      }
    }
    return TextFunctions.joinParts(parts, row.getText(1));
  }

  private static void registerElementFunctions(ScalarRegistry registry) {
    addElementFunction(
        registry,
        "array_position",
        _ -> INTEGER,
        (elements, value) -> {
          int index = findIndex(elements, value);
          return index < 0 ? null : index + 1;
        });
    // The semantics of value = ANY(array).
    addElementFunction(
        registry,
        "array_contains",
        _ -> BOOLEAN,
        (elements, value) -> {
          boolean isFound = value != null && findIndex(elements, value) >= 0;
          return !isFound
                  && !elements.isEmpty()
                  && (value == null || findIndex(elements, null) >= 0)
              ? null
              : isFound;
        });
    addElementFunction(
        registry,
        "array_remove",
        DataType::createArray,
        (elements, value) ->
            elements.stream()
                .filter(element -> ValueOrder.compareBoxed(element, value) != 0)
                .toList());
    // This overload is first, so that an untyped operand of || is an array.
    registry.addGeneric(
        "array_cat ||",
        requireTwoArrays(type -> type),
        call ->
            Kernels.mapRows(
                call, true, row -> concatenateLists(row.getNullable(0), row.getNullable(1))));
    registry.addGeneric(
        "array_append ||",
        requireArrayAndElement(DataType::createArray),
        call ->
            Kernels.mapRows(
                call,
                true,
                row ->
                    concatenateLists(
                        row.getNullable(0), Collections.singletonList(row.getNullable(1)))));
    registry.addGeneric(
        "array_prepend ||",
        types -> {
          Typing reversed = requireArrayAndElement(DataType::createArray).resolve(types.reversed());
          return reversed == null
              ? null
              : new Typing(reversed.argumentTypes().reversed(), reversed.resultType());
        },
        call ->
            Kernels.mapRows(
                call,
                true,
                row ->
                    concatenateLists(
                        Collections.singletonList(row.getNullable(0)), row.getNullable(1))));
    registry.addGenericRows(
        "@>", requireTwoArrays(_ -> BOOLEAN), row -> containsAll(row.getList(0), row.getList(1)));
    registry.addGenericRows(
        "<@", requireTwoArrays(_ -> BOOLEAN), row -> containsAll(row.getList(1), row.getList(0)));
    registry.addGenericRows(
        "&&",
        requireTwoArrays(_ -> BOOLEAN),
        row ->
            row.getList(1).stream()
                .anyMatch(element -> element != null && findIndex(row.getList(0), element) >= 0));
  }

  private static DataType createArrayType(DataType elementType) {
    if (elementType.elementType() != null) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "Multidimensional arrays are not supported");
    }
    return DataType.createArray(elementType);
  }

  /** Replaces DECIMAL with NUMERIC, so that each element keeps its own scale. */
  private static List<@Nullable DataType> replaceDecimals(
      List<? extends @Nullable DataType> types) {
    return types.stream()
        .<@Nullable DataType>map(type -> type == null ? null : replaceDecimal(type))
        .toList();
  }

  private static DataType replaceDecimal(DataType type) {
    return type.elementType() != null
        ? DataType.createArray(replaceDecimal(type.elementType()))
        : type.kind() == TypeKind.DECIMAL ? DataType.NUMERIC : type;
  }

  private static @Nullable DataType findElementType(@Nullable DataType type) {
    return type == null ? null : type.elementType();
  }

  /**
   * Accepts an array followed by {@code otherTypes}; {@code resultRule} receives the element type.
   */
  private static TypeRule requireArray(UnaryOperator<DataType> resultRule, DataType... otherTypes) {
    return types -> {
      DataType elementType =
          types.size() == otherTypes.length + 1 ? findElementType(types.getFirst()) : null;
      if (elementType == null
          || !IntStream.range(0, otherTypes.length)
              .allMatch(index -> TypeRules.isCoercible(types.get(index + 1), otherTypes[index]))) {
        return null;
      }
      return new Typing(
          Stream.concat(Stream.of(DataType.createArray(elementType)), Arrays.stream(otherTypes))
              .toList(),
          resultRule.apply(elementType));
    };
  }

  private static TypeRule requireArrayAndElement(UnaryOperator<DataType> resultRule) {
    return types -> {
      DataType common =
          types.size() == 2 && findElementType(types.get(0)) != null
              ? TypeRules.findCommonType(
                  replaceDecimals(Arrays.asList(findElementType(types.get(0)), types.get(1))))
              : null;
      return common == null
          ? null
          : new Typing(List.of(DataType.createArray(common), common), resultRule.apply(common));
    };
  }

  private static TypeRule requireTwoArrays(UnaryOperator<DataType> resultRule) {
    return types ->
        types.stream().anyMatch(type -> findElementType(type) != null)
            ? ScalarRegistry.requireCommonType(2, 2, resultRule).resolve(replaceDecimals(types))
            : null;
  }

  @FunctionalInterface
  private interface ElementFunction {
    @Nullable Object apply(List<?> elements, @Nullable Object value);
  }

  private static void addElementFunction(
      ScalarRegistry registry,
      String name,
      UnaryOperator<DataType> resultRule,
      ElementFunction function) {
    registry.addGeneric(
        name,
        requireArrayAndElement(resultRule),
        call ->
            Kernels.mapRows(
                call,
                true,
                row ->
                    row.getNullable(0) == null
                        ? null
                        : function.apply(row.getList(0), row.getNullable(1))));
  }

  private static int findIndex(List<?> elements, @Nullable Object value) {
    for (int index = 0; index < elements.size(); index++) {
      Cancellation.checkIteration(index);
      if (ValueOrder.compareBoxed(elements.get(index), value) == 0) {
        return index;
      }
    }
    return -1;
  }

  private static boolean containsAll(List<?> elements, List<?> required) {
    return required.stream()
        .allMatch(element -> element != null && findIndex(elements, element) >= 0);
  }

  private static @Nullable List<?> concatenateLists(@Nullable Object left, @Nullable Object right) {
    return left == null || right == null
        ? (List<?>) (left == null ? right : left)
        : Stream.concat(((List<?>) left).stream(), ((List<?>) right).stream()).toList();
  }
}
