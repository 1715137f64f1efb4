package io.loglake.engine.function;

import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Cancellation;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.regex.RegexMatcher;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** LIKE, SIMILAR TO and regular expression functions. */
final class PatternFunctions {
  static final String DEFAULT_ESCAPE = "\\";

  private PatternFunctions() {}

  @FunctionalInterface
  private interface MatchFunction {
    @Nullable Object apply(RegexMatcher matcher, Arguments row);
  }

  static void register(ScalarRegistry registry) {
    registry.add("like(text, text, text?) boolean", call -> createLikeKernel(call, false));
    registry.add("ilike(text, text, text?) boolean", call -> createLikeKernel(call, true));
    registry.add(
        "similar_to(text, text, text?) boolean",
        call -> {
          RegularExpressions expressions = new RegularExpressions();
          return Kernels.mapRows(call, false, row -> isSimilar(expressions, row));
        });
    registry.add(
        "substring(text, text, text) text",
        call -> {
          RegularExpressions expressions = new RegularExpressions();
          return Kernels.mapRows(
              call, false, row -> isSimilar(expressions, row) ? row.getText(0) : null);
        });
    addRegex(
        registry,
        "~ regexp_like(text, text, text?) boolean",
        row -> row.getText(2, ""),
        (matcher, _) -> matcher.hasMatch());
    addRegex(registry, "~*(text, text) boolean", _ -> "i", (matcher, _) -> matcher.hasMatch());
    addRegex(registry, "!~(text, text) boolean", _ -> "", (matcher, _) -> !matcher.hasMatch());
    addRegex(registry, "!~*(text, text) boolean", _ -> "i", (matcher, _) -> !matcher.hasMatch());
    addRegex(
        registry,
        "substring(text, text) text",
        _ -> "",
        (matcher, _) ->
            matcher.findMatch(0) ? matcher.getGroup(Math.min(1, matcher.getGroupCount())) : null);
    addRegex(
        registry,
        "regexp_match(text, text, text?) text[]",
        row -> row.getText(2, ""),
        (matcher, _) ->
            matcher.findMatch(0)
                ? IntStream.rangeClosed(
                        Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
                    .mapToObj(matcher::getGroup)
                    .toList()
                : null);
    addRegex(
        registry,
        "regexp_replace(text, text, text, text?) text",
        row -> row.getText(3, "").replace("g", ""),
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
              isFound = matcher.findNextMatch()) {
            count++;
          }
          return count;
        });
    addRegex(
        registry,
        "regexp_substr(text, text, integer?, integer?, text?, integer?) text",
        row -> row.getText(4, ""),
        (matcher, row) -> {
          int group = selectGroup(matcher, row, 5);
          return findOccurrence(matcher, row, row.getInt(3, 1)) && group >= 0
              ? matcher.getGroup(group)
              : null;
        });
    addRegex(
        registry,
        "regexp_instr(text, text, integer?, integer?, integer?, text?, integer?) integer",
        row -> row.getText(5, ""),
        PatternFunctions::findPosition);
  }

  private static Kernel createLikeKernel(Call call, boolean ignoresCase) {
    UnaryOperator<String> fold =
        text -> ignoresCase ? TextFunctions.mapCodePoints(text, Character::toLowerCase) : text;
    if (Kernels.findConstant(call, 1) instanceof String text
        && (call.arguments().size() == 2 ? DEFAULT_ESCAPE : Kernels.findConstant(call, 2))
            instanceof String escape) {
      LikePattern pattern = new LikePattern(text, escape, ignoresCase);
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
          return new LikePattern(row.getText(1), row.getText(2, DEFAULT_ESCAPE), ignoresCase)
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
          RegularExpressions expressions = new RegularExpressions();
          return Kernels.mapRows(
              call,
              false,
              row ->
                  function.apply(
                      expressions.getMatcher(row.getText(0), row.getText(1), flags.apply(row)),
                      row));
        });
  }

  /**
   * Returns the group that the argument at {@code index} selects, or -1 if the pattern lacks it.
   */
  private static int selectGroup(RegexMatcher matcher, Arguments row, int index) {
    int group = row.getInt(index, 0);
    if (group < 0) {
      throw Kernels.createArgumentError("The group number must not be negative: group=%d", group);
    }
    return group > Math.max(1, matcher.getGroupCount())
        ? -1
        : Math.min(group, matcher.getGroupCount());
  }

  private static int findPosition(RegexMatcher matcher, Arguments row) {
    int endOption = row.getInt(4, 0);
    if (endOption != 0 && endOption != 1) {
      throw Kernels.createArgumentError("The end option must be 0 or 1: endOption=%d", endOption);
    }
    int group = selectGroup(matcher, row, 6);
    return findOccurrence(matcher, row, row.getInt(3, 1))
            && group >= 0
            && matcher.getStart(group) >= 0
        ? row.getText(0)
                .codePointCount(0, endOption == 0 ? matcher.getStart(group) : matcher.getEnd(group))
            + 1
        : 0;
  }

  /** Finds a match by its number, searching from the position in the third argument. */
  private static boolean findOccurrence(RegexMatcher matcher, Arguments row, int occurrence) {
    int start = row.getInt(2, 1);
    if (start < 1 || occurrence < 1) {
      throw Kernels.createArgumentError(
          "Start and occurrence must be positive: start=%d, occurrence=%d", start, occurrence);
    }
    boolean isFound =
        start - 1 <= TextFunctions.countCodePoints(row.getText(0))
            && matcher.findMatch(TextFunctions.findOffset(row.getText(0), start - 1));
    for (int number = 1; isFound && number < occurrence; number++) {
      isFound = matcher.findNextMatch();
    }
    return isFound;
  }

  private static String replaceMatches(RegexMatcher matcher, Arguments row) {
    String text = row.getText(0);
    String replacement = row.getText(2);
    boolean isGlobal = row.getText(3, "").contains("g");
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (boolean isFound = matcher.findMatch(0);
        isFound;
        isFound = isGlobal && matcher.findNextMatch()) {
      Cancellation.checkStep(replacement.length());
      result.append(text, copiedEnd, matcher.getStart(0));
      copiedEnd = matcher.getEnd(0);
      for (int index = 0; index < replacement.length(); index++) {
        int group =
            replacement.charAt(index) == '\\' && index + 1 < replacement.length()
                ? "&123456789".indexOf(replacement.charAt(index + 1))
                : -1;
        if (group < 0) {
          result.append(replacement.charAt(index));
        } else if (group <= matcher.getGroupCount()) {
          result.append(Objects.requireNonNullElse(matcher.getGroup(group), ""));
        }
        index += group >= 0 || replacement.startsWith("\\\\", index) ? 1 : 0;
        Kernels.checkValueLength(result.length());
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  private static List<String> splitAtMatches(RegexMatcher matcher, Arguments row) {
    String text = row.getText(0);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (boolean isFound = matcher.findMatch(0); isFound; isFound = matcher.findNextMatch()) {
      if (matcher.getEnd(0) > start && matcher.getStart(0) < text.length()) {
        BatchTooLargeException.checkElementCount(parts.size());
        parts.add(text.substring(start, matcher.getStart(0)));
        start = matcher.getEnd(0);
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static boolean isSimilar(RegularExpressions expressions, Arguments row) {
    return expressions
        .getMatcher(
            row.getText(0),
            RegularExpressions.translateSimilar(row.getText(1), row.getText(2, DEFAULT_ESCAPE)),
            "")
        .hasMatch();
  }
}
