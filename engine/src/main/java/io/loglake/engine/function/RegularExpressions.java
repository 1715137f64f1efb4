package io.loglake.engine.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Compiles PostgreSQL regular expressions with RE2/J, which matches in linear time. */
final class RegularExpressions {
  private static final int MAX_PATTERN_LENGTH = 4096;
  private static final int MAX_EXPANDED_LENGTH = 100_000;
  private static final Pattern REPETITION_PATTERN =
      Pattern.compile("^\\{(?:\\d{1,4},)?(\\d{1,4}),?\\}");
  private static final Pattern NON_GREEDY_PATTERN = Pattern.compile("[*+?}]\\?");
  private static final int MAX_CACHED_PATTERN_COUNT = 64;

  private RegularExpressions() {}

  /**
   * Returns a caching compiler for one kernel. Threads that share a pattern would contend for its
   * pool of matching state.
   */
  static BiFunction<String, String, Pattern> createCompiler() {
    Map<List<String>, Pattern> patterns = new HashMap<>();
    return (text, flags) -> {
      if (patterns.size() > MAX_CACHED_PATTERN_COUNT) {
        patterns.clear();
      }
      return patterns.computeIfAbsent(List.of(text, flags), _ -> compile(text, flags));
    };
  }

  private static Pattern compile(String text, String flags) {
    // A POSIX expression takes the longest match unless it has a non-greedy quantifier.
    int options =
        Pattern.DOTALL | (NON_GREEDY_PATTERN.matcher(text).find() ? 0 : Pattern.LONGEST_MATCH);
    for (char flag : flags.toCharArray()) {
      options =
          switch (flag) {
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'n', 'm' -> (options & ~Pattern.DOTALL) | Pattern.MULTILINE;
            case 'g', 's' -> options;
            default ->
                throw Kernels.createArgumentError("Invalid regular expression flag: \"%s\"", flag);
          };
    }
    try {
      return Pattern.compile(translatePattern(text), options);
    } catch (PatternSyntaxException exception) {
      throw Kernels.createError(
          ErrorCode.INVALID_REGULAR_EXPRESSION,
          "Invalid regular expression (backreferences and lookaround are not supported): %s",
          exception.getDescription());
    }
  }

  /**
   * Translates the word-boundary escapes, and refuses patterns whose repetitions expand too far.
   */
  private static String translatePattern(String text) {
    checkLength(text.length(), MAX_PATTERN_LENGTH);
    StringBuilder translated = new StringBuilder();
    Deque<Long> groupStarts = new ArrayDeque<>();
    long expandedLength = 0;
    long operandLength = 1;
    boolean isInClass = false;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      translated.append(character);
      long previousOperandLength = operandLength;
      operandLength = 1;
      if (character == '\\' && index + 1 < text.length()) {
        int escapeIndex = "ymMYZ".indexOf(text.charAt(++index));
        translated.append(escapeIndex < 0 ? text.charAt(index) : "bbbBz".charAt(escapeIndex));
      } else if (isInClass || character == '[') {
        isInClass =
            character != ']'
                || text.startsWith("[", index - 1)
                || text.startsWith("[^", index - 2)
                || (text.startsWith(":", index - 1)
                    && text.lastIndexOf("[:", index) > text.lastIndexOf(']', index - 1));
      } else if (character == '(') {
        groupStarts.push(expandedLength);
      } else if (character == ')' && !groupStarts.isEmpty()) {
        operandLength = expandedLength - groupStarts.pop();
      } else if (character == '{') {
        Matcher repetition = REPETITION_PATTERN.matcher(text.substring(index));
        expandedLength +=
            repetition.find() ? previousOperandLength * Long.parseLong(repetition.group(1)) : 0;
      }
      checkLength(++expandedLength, MAX_EXPANDED_LENGTH);
    }
    return translated.toString();
  }

  private static void checkLength(long length, int maxLength) {
    if (length > maxLength) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "Regular expression is too large: length=%d, maxLength=%d".formatted(length, maxLength));
    }
  }

  /** Translates a SIMILAR TO pattern. */
  static String translateSimilar(String pattern, String escape) {
    int escapeCodePoint = LikePattern.parseEscape(escape);
    StringBuilder translated = new StringBuilder("^(?:");
    boolean isEscaped = false;
    boolean isInClass = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (isEscaped) {
        translated.append('\\').appendCodePoint(codePoint);
      } else if (codePoint != escapeCodePoint) {
        isInClass = codePoint == '[' || (isInClass && codePoint != ']');
        translated.append(
            switch (isInClass ? 0 : codePoint) {
              case '%' -> ".*";
              case '_' -> ".";
              case '.', '^', '$', '\\' -> "\\" + (char) codePoint;
              default -> Character.toString(codePoint);
            });
      }
      isEscaped = !isEscaped && codePoint == escapeCodePoint;
    }
    return translated.append(")$").toString();
  }
}
