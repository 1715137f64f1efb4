package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.engine.regex.RegexMatcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The compiled regular expressions of one kernel. Not thread-safe. */
final class RegularExpressions {
  private static final int MAX_CACHED_STATE_COUNT = 10_000;

  private final Map<List<String>, RegexMatcher> matchers = new HashMap<>();
  private int cachedStateCount;

  RegexMatcher getMatcher(String text, String pattern, String flags) {
    List<String> key = List.of(pattern, flags);
    RegexMatcher matcher = matchers.get(key);
    if (matcher == null) {
      if (cachedStateCount > MAX_CACHED_STATE_COUNT) {
        matchers.clear();
        cachedStateCount = 0;
      }
      matcher = new RegexMatcher(pattern, flags);
      matchers.put(key, matcher);
      cachedStateCount += matcher.getStateCount();
    }
    matcher.setText(text);
    return matcher;
  }

  /** Translates a SIMILAR TO pattern. */
  static String translateSimilar(String pattern, String escape) {
    int escapeCodePoint = LikePattern.parseEscape(escape);
    StringBuilder translated = new StringBuilder("^(?:");
    boolean isEscaped = false;
    int bracketDepth = 0;
    // A closing bracket at this offset of the translation is a member of the class.
    int firstMemberOffset = -1;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (isEscaped && codePoint == '"') {
        throw Kernels.createError(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "SIMILAR TO does not support escaped double quotes: pattern=\"%s\"",
            pattern);
      } else if (isEscaped || codePoint == escapeCodePoint) {
        translated.append(isEscaped ? "\\" + Character.toString(codePoint) : "");
        isEscaped = !isEscaped;
      } else if (bracketDepth > 0) {
        if (codePoint == '^'
            && translated.length() == firstMemberOffset
            && translated.charAt(firstMemberOffset - 1) == '[') {
          firstMemberOffset++;
        }
        bracketDepth +=
            codePoint == '['
                ? 1
                : codePoint == ']' && translated.length() > firstMemberOffset ? -1 : 0;
        translated.append(codePoint == '\\' ? "\\" : "").appendCodePoint(codePoint);
      } else {
        translated.append(
            switch (codePoint) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '.', '^', '$', '\\' -> "\\" + (char) codePoint;
              default -> Character.toString(codePoint);
            });
        bracketDepth = codePoint == '[' ? 1 : 0;
        firstMemberOffset = translated.length();
      }
    }
    return translated.append(")$").toString();
  }
}
