package io.loglake.engine.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.loglake.engine.plan.Expression.Call;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and regular expression functions. */
final class PatternFunctions {
  private static final String DEFAULT_ESCAPE = "\\";

  private PatternFunctions() {}

  @FunctionalInterface
  private interface MatchFunction {
    @Nullable Object apply(Matcher matcher, Arguments row);
  }

  static void register(ScalarRegistry registry) {
    registry.add("like(text, text, text?) boolean", call -> createLikeKernel(call, false));
    registry.add("ilike(text, text, text?) boolean", call -> createLikeKernel(call, true));
    registry.add(
        "similar_to(text, text, text?) boolean",
        call -> {
          BiFunction<String, String, Pattern> compiler = RegularExpressions.createCompiler();
          return Kernels.mapRows(
              call,
              false,
              row ->
                  compiler
                      .apply(
                          RegularExpressions.translateSimilar(
                              row.getText(1), row.getText(2, DEFAULT_ESCAPE)),
                          "")
                      .matches(row.getText(0)));
        });
    addRegex(
        registry,
        "~ regexp_like(text, text, text?) boolean",
        row -> row.getText(2, ""),
        (matcher, _) -> matcher.find());
    addRegex(registry, "~*(text, text) boolean", _ -> "i", (matcher, _) -> matcher.find());
    addRegex(registry, "!~(text, text) boolean", _ -> "", (matcher, _) -> !matcher.find());
    addRegex(registry, "!~*(text, text) boolean", _ -> "i", (matcher, _) -> !matcher.find());
    addRegex(
        registry,
        "substring(text, text) text",
        _ -> "",
        (matcher, _) -> matcher.find() ? matcher.group(Math.min(1, matcher.groupCount())) : null);
    addRegex(
        registry,
        "regexp_match(text, text, text?) text[]",
        row -> row.getText(2, ""),
        (matcher, _) ->
            matcher.find()
                ? IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                    .mapToObj(matcher::group)
                    .toList()
                : null);
    addRegex(
        registry,
        "regexp_replace(text, text, text, text?) text",
        row -> row.getText(3, ""),
        PatternFunctions::replaceMatches);
    addRegex(
        registry,
        "regexp_split_to_array(text, text, text?) text[]",
        row -> row.getText(2, ""),
        PatternFunctions::splitAtMatches);
    addRegex(
        registry,
        "regexp_count(text, text, integer?, text?) integer",
        row -> row.getText(3, ""),
        (matcher, row) -> {
          int count = 0;
          for (boolean isFound = findOccurrence(matcher, row, 1);
              isFound;
              isFound = findNext(matcher, row.getText(0))) {
            count++;
          }
          return count;
        });
    addRegex(
        registry,
        "regexp_substr(text, text, integer?, integer?, text?, integer?) text",
        row -> row.getText(4, ""),
        (matcher, row) ->
            findOccurrence(matcher, row, row.getInt(3, 1))
                    && row.getInt(5, 0) >= 0
                    && row.getInt(5, 0) <= matcher.groupCount()
                ? matcher.group(row.getInt(5, 0))
                : null);
    addRegex(
        registry,
        "regexp_instr(text, text, integer?, integer?) integer",
        _ -> "",
        (matcher, row) ->
            findOccurrence(matcher, row, row.getInt(3, 1))
                ? row.getText(0).codePointCount(0, matcher.start()) + 1
                : 0);
  }

  private static Kernel createLikeKernel(Call call, boolean ignoresCase) {
    UnaryOperator<String> fold =
        text -> ignoresCase ? TextFunctions.mapCodePoints(text, Character::toLowerCase) : text;
    if (Kernels.findConstant(call, 1) instanceof String text
        && (call.arguments().size() == 2 ? DEFAULT_ESCAPE : Kernels.findConstant(call, 2))
            instanceof String escape) {
      LikePattern pattern = new LikePattern(fold.apply(text), fold.apply(escape));
      return (arguments, count) ->
          pattern.matchRows(
              ignoresCase
                  ? TextFunctions.convertCase(arguments.getFirst(), false)
                  : Kernels.flattenText(arguments.getFirst()),
              count);
    }
    return Kernels.mapRows(
        call,
        false,
        row -> {
          byte[] bytes = fold.apply(row.getText(0)).getBytes(StandardCharsets.UTF_8);
          return new LikePattern(
                  fold.apply(row.getText(1)), fold.apply(row.getText(2, DEFAULT_ESCAPE)))
              .matches(bytes, 0, bytes.length);
        });
  }

  private static void addRegex(
      ScalarRegistry registry,
      String declaration,
      Function<Arguments, String> flags,
      MatchFunction function) {
    registry.add(
        declaration,
        call -> {
          BiFunction<String, String, Pattern> compiler = RegularExpressions.createCompiler();
          return Kernels.mapRows(
              call,
              false,
              row ->
                  function.apply(
                      compiler.apply(row.getText(1), flags.apply(row)).matcher(row.getText(0)),
                      row));
        });
  }

  /** Continues after the current match; after an empty match it advances by a whole code point. */
  private static boolean findNext(Matcher matcher, String text) {
    int end = matcher.end();
    return end > matcher.start()
        ? matcher.find(end)
        : end < text.length() && matcher.find(text.offsetByCodePoints(end, 1));
  }

  /** Finds a match by its number, searching from the position in the third argument. */
  private static boolean findOccurrence(Matcher matcher, Arguments row, int occurrence) {
    int start = row.getInt(2, 1);
    if (start < 1 || occurrence < 1) {
      throw Kernels.createArgumentError(
          "Start and occurrence must be positive: start=%d, occurrence=%d", start, occurrence);
    }
    boolean isFound = matcher.find(TextFunctions.findOffset(row.getText(0), start - 1));
    for (int number = 1; isFound && number < occurrence; number++) {
      isFound = findNext(matcher, row.getText(0));
    }
    return isFound;
  }

  private static String replaceMatches(Matcher matcher, Arguments row) {
    String text = row.getText(0);
    String replacement = row.getText(2);
    boolean isGlobal = row.getText(3, "").contains("g");
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (boolean isFound = matcher.find(); isFound; isFound = isGlobal && findNext(matcher, text)) {
      result.append(text, copiedEnd, matcher.start());
      copiedEnd = matcher.end();
      for (int index = 0; index < replacement.length(); index++) {
        int group =
            replacement.charAt(index) == '\\' && index + 1 < replacement.length()
                ? "&123456789".indexOf(replacement.charAt(index + 1))
                : -1;
        if (group < 0) {
          result.append(replacement.charAt(index));
        } else if (group <= matcher.groupCount()) {
          result.append(Objects.requireNonNullElse(matcher.group(group), ""));
        }
        index += group >= 0 || replacement.startsWith("\\\\", index) ? 1 : 0;
        Kernels.checkValueLength(result.length());
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private static List<String> splitAtMatches(Matcher matcher, Arguments row) {
    String text = row.getText(0);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (boolean isFound = matcher.find(); isFound; isFound = findNext(matcher, text)) {
      if (matcher.end() > start && matcher.start() < text.length()) {
        parts.add(text.substring(start, matcher.start()));
        start = matcher.end();
      }
    }
    parts.add(text.substring(start));
    return parts;
  }
}
