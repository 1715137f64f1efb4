package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.value.JsonText;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's operators and functions that read {@code json} and {@code jsonb}. */
final class JsonFunctions {
  private static final long MAX_ELEMENT_PAIR_COUNT = 1_000_000;
  private static final Pattern INDEX_PATTERN = Pattern.compile("\\s*[+-]?\\d{1,9}");
  private static final Pattern QUOTED_NUMBER_OR_BOOLEAN =
      Pattern.compile("\"(true|false|-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?)\"");

  private JsonFunctions() {}

  static void register(ScalarRegistry registry) {
    for (String type : List.of("json", "jsonb")) {
      BiConsumer<String, Kernels.RowFunction> adder =
          (declaration, function) -> registry.addRows(declaration.replace("json", type), function);
      registerAccessors(adder, type.equals("jsonb"));
      registerExpansions(adder);
    }
    registry.addRows(
        "jsonb_equality_key(jsonb) text", row -> JsonText.createEqualityKey(row.getText(0)));
    registry.addRows(
        "jsonb_from_map_value(text) jsonb", row -> JsonText.convertMapValue(row.getText(0)));
    registry.addRows("jsonb_check_group_key(jsonb) jsonb", row -> checkGroupKey(row.getText(0)));
    registry.addRows("jsonb_check_map_value(jsonb) jsonb", row -> checkMapValue(row.getText(0)));
    registry.addRows(
        "jsonb_index_map_value(jsonb, integer) jsonb",
        row -> findMapValueElement(row.getText(0), row.getInt(1)));
    registry.addRows(
        "jsonb_check_map(jsonb) jsonb",
        row -> {
          String json = row.getText(0);
          if (hasType(json, "object")) {
            for (Map.Entry<String, String> field : JsonText.listChildren(json)) {
              checkMapValue(field.getValue());
            }
          }
          return json;
        });
    registry.addRows(
        "? jsonb_exists(jsonb, text) boolean",
        row -> listStrings(row.getText(0)).contains(row.getText(1)));
    registry.addRows(
        "?| jsonb_exists_any(jsonb, text[]) boolean",
        row -> !Collections.disjoint(listStrings(row.getText(0)), row.getList(1)));
    registry.addRows(
        "?& jsonb_exists_all(jsonb, text[]) boolean",
        row ->
            row.getList(1).stream()
                .filter(Objects::nonNull)
                .allMatch(listStrings(row.getText(0))::contains));
    registry.addRows(
        "@>(jsonb, jsonb) boolean", row -> containsValue(row.getText(0), row.getText(1), true));
    registry.addRows(
        "<@(jsonb, jsonb) boolean", row -> containsValue(row.getText(1), row.getText(0), true));
  }

  private static void registerAccessors(
      BiConsumer<String, Kernels.RowFunction> adder, boolean isJsonb) {
    // An index treats a jsonb scalar as an array of one element.
    Function<Arguments, @Nullable String> elementFinder =
        row ->
            isJsonb && !hasType(row.getText(0), "object") || hasType(row.getText(0), "array")
                ? findElement(row.getText(0), row.getInt(1))
                : null;
    adder.accept("->(json, text) json", row -> findField(row.getText(0), row.getText(1)));
    adder.accept("->(json, integer) json", elementFinder::apply);
    adder.accept("#>(json, text[]) json", row -> followPath(row.getText(0), row.getList(1)));
    adder.accept(
        "->>(json, text) text",
        row -> JsonText.unquoteValue(findField(row.getText(0), row.getText(1))));
    adder.accept("->>(json, integer) text", row -> JsonText.unquoteValue(elementFinder.apply(row)));
    adder.accept(
        "#>>(json, text[]) text",
        row -> JsonText.unquoteValue(followPath(row.getText(0), row.getList(1))));
    adder.accept("json_typeof(json) text", row -> JsonText.getTypeName(row.getText(0)));
    adder.accept("json_array_length(json) integer", row -> requireChildren(row, "array").size());
  }

  /** Adds the arrays that the set-returning functions expand to rows. */
  private static void registerExpansions(BiConsumer<String, Kernels.RowFunction> adder) {
    adder.accept(
        "json_list_keys(json) text[]",
        row -> requireChildren(row, "object").stream().map(Map.Entry::getKey).toList());
    Map.of("elements", "array", "values", "object")
        .forEach(
            (name, typeName) -> {
              adder.accept(
                  "json_list_" + name + "(json) json[]",
                  row -> requireChildren(row, typeName).stream().map(Map.Entry::getValue).toList());
              adder.accept(
                  "json_list_" + name + "_text(json) text[]",
                  row ->
                      requireChildren(row, typeName).stream()
                          .<@Nullable String>map(child -> JsonText.unquoteValue(child.getValue()))
                          .toList());
            });
  }

  private static List<Map.Entry<String, String>> requireChildren(Arguments row, String typeName) {
    String json = row.getText(0);
    if (!hasType(json, typeName)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected a JSON %s, but json_typeof is '%s'"
              .formatted(typeName, JsonText.getTypeName(json)));
    }
    return JsonText.listChildren(json);
  }

  /** Returns {@code json}, unless a map would return it as another JSON value. */
  private static String checkMapValue(String json) {
    if (JsonText.unquoteValue(json) instanceof String text
        && !JsonText.convertMapValue(text).equals(json)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "A map holds its values as text, so a comparison with the JSON %s %s is not supported: compare map ->> 'key' with text, or cast it"
              .formatted(JsonText.getTypeName(json), json));
    }
    return json;
  }

  /** An index returns a scalar itself, so it fails for one whose JSON type the map has lost. */
  private static @Nullable String findMapValueElement(String json, int index) {
    String element = hasType(json, "object") ? null : findElement(json, index);
    if (element != null && QUOTED_NUMBER_OR_BOOLEAN.matcher(json).matches()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "A map holds its values as text, so an array index on its value %s is not supported: use ->> %d"
              .formatted(json, index));
    }
    return element;
  }

  private static boolean hasType(String json, String typeName) {
    return JsonText.getTypeName(json).equals(typeName);
  }

  /** The last of several fields with one name counts. */
  private static @Nullable String findField(String json, String name) {
    if (hasType(json, "object")) {
      for (Map.Entry<String, String> field : JsonText.listChildren(json).reversed()) {
        if (field.getKey().equals(name)) {
          return field.getValue();
        }
      }
    }
    return null;
  }

  /** A negative index counts from the end. */
  private static @Nullable String findElement(String json, int index) {
    List<String> elements = listElements(json);
    return index >= elements.size() || index < -elements.size()
        ? null
        : elements.get(Math.floorMod(index, elements.size()));
  }

  private static @Nullable String followPath(String json, List<?> path) {
    String value = json.strip();
    for (Object step : path) {
      if (value == null || !(step instanceof String name)) {
        return null;
      }
      value =
          hasType(value, "array") && INDEX_PATTERN.matcher(name).matches()
              ? findElement(value, Integer.parseInt(name.strip()))
              : findField(value, name);
    }
    return value;
  }

  /** Returns the keys of an object, the string elements of an array, or a string itself. */
  private static Set<String> listStrings(String json) {
    return (hasType(json, "object")
            ? JsonText.listChildren(json).stream().map(Map.Entry::getKey)
            : listElements(json).stream()
                .filter(value -> hasType(value, "string"))
                .map(value -> Objects.requireNonNull(JsonText.unquoteValue(value))))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Treats a value other than an array as its only element. */
  private static List<String> listElements(String json) {
    return hasType(json, "array")
        ? JsonText.listChildren(json).stream().map(Map.Entry::getValue).toList()
        : List.of(json);
  }

  /** Only at the top level does an array contain a scalar. */
  private static boolean containsValue(String whole, String part, boolean isTopLevel) {
    if (hasType(part, "object")) {
      if (!hasType(whole, "object")) {
        return false;
      }
      Map<String, String> fields =
          JsonText.listChildren(whole).stream()
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      return JsonText.listChildren(part).stream()
          .allMatch(
              field ->
                  fields.get(field.getKey()) instanceof String value
                      && containsValue(value, field.getValue(), false));
    }
    if (hasType(whole, "array") && (isTopLevel || hasType(part, "array"))) {
      List<String> elements = listElements(whole);
      List<String> requiredElements = listElements(part);
      if ((long) elements.size() * requiredElements.size() > MAX_ELEMENT_PAIR_COUNT) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            "JSON containment compares too many array elements: maxPairCount="
                + MAX_ELEMENT_PAIR_COUNT);
      }
      return requiredElements.stream()
          .allMatch(
              required ->
                  elements.stream().anyMatch(element -> containsValue(element, required, false)));
    }
    return hasType(whole, "number") && hasType(part, "number")
        ? new BigDecimal(whole).compareTo(new BigDecimal(part)) == 0
        : whole.equals(part);
  }

  /** Keys are compared as text, which would separate equal numbers such as 1.0 and 1. */
  private static String checkGroupKey(String json) {
    if (!JsonText.createEqualityKey(json).equals(json)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "grouping of a jsonb value with trailing zeros in a number is not supported: read it as text with ->> or ::text");
    }
    return json;
  }
}
