package io.loglake.engine.regex;

import static io.loglake.engine.regex.CharacterClasses.hasWordAfter;
import static io.loglake.engine.regex.CharacterClasses.hasWordBefore;
import static io.loglake.engine.regex.CharacterClasses.isDigit;
import static io.loglake.engine.regex.RegexNode.Repetition.UNBOUNDED;

import com.google.common.primitives.Ints;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.regex.RegexNode.Alternation;
import io.loglake.engine.regex.RegexNode.Assertion;
import io.loglake.engine.regex.RegexNode.Characters;
import io.loglake.engine.regex.RegexNode.Group;
import io.loglake.engine.regex.RegexNode.Preference;
import io.loglake.engine.regex.RegexNode.Repetition;
import io.loglake.engine.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's advanced regular expressions, except backreferences and lookaround. */
final class RegexParser {
  private static final int MAX_PATTERN_LENGTH = 4096;
  private static final int MAX_DEPTH = 50;
  private static final int MAX_REPETITION_COUNT = 255;
  private static final int END = -1;

  private final String pattern;
  private int offset;
  private int groupCount;
  private boolean ignoresCase;
  private boolean excludesNewline;
  private boolean anchorsAtLines;
  private boolean ignoresWhitespace;
  private boolean isLiteral;

  RegexParser(String pattern, String flags) {
    checkLimit("length", pattern.length(), MAX_PATTERN_LENGTH);
    this.pattern = pattern;
    flags.codePoints().forEach(flag -> applyFlag(flag, ErrorCode.INVALID_PARAMETER_VALUE));
  }

  int getGroupCount() {
    return groupCount;
  }

  RegexNode parsePattern() {
    isLiteral = isLiteral || acceptText("***=");
    if (!isLiteral) {
      acceptText("***:");
      if (Character.isLetter(peekCharacter(2)) && acceptText("(?")) {
        while (!acceptText(")")) {
          applyFlag(readCodePoint(), ErrorCode.INVALID_REGULAR_EXPRESSION);
        }
      }
    }
    RegexNode root =
        isLiteral
            ? new Sequence(
                pattern.substring(offset).codePoints().mapToObj(this::createLiteral).toList())
            : parseAlternation(0);
    if (!isLiteral && offset < pattern.length()) {
      throw createSyntaxError("parentheses are not balanced");
    }
    return root;
  }

  private void applyFlag(int flag, ErrorCode errorCode) {
    switch (flag) {
      case 'i', 'c' -> ignoresCase = flag == 'i';
      case 'x', 't' -> ignoresWhitespace = flag == 'x';
      case 'q' -> isLiteral = true;
      case 'n', 'm', 'p', 'w', 's' -> {
        excludesNewline = flag != 's' && flag != 'w';
        anchorsAtLines = flag != 's' && flag != 'p';
      }
      case 'b', 'e' -> throw createUnsupportedError("the flags b and e");
      default ->
          throw new LogLakeException(
              errorCode, "Invalid regular expression flag: \"%c\"".formatted(flag));
    }
  }

  private RegexNode parseAlternation(int depth) {
    checkLimit("depth", depth, MAX_DEPTH);
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> terms = new ArrayList<>();
      for (skipComments();
          peekCharacter(0) != END && peekCharacter(0) != '|' && peekCharacter(0) != ')';
          skipComments()) {
        Assertion assertion = parseAssertion();
        terms.add(assertion != null ? assertion : parseQuantifier(parseAtom(depth)));
      }
      branches.add(new Sequence(terms));
    } while (acceptText("|"));
    return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
  }

  private @Nullable Assertion parseAssertion() {
    boolean isEscape = peekCharacter(0) == '\\';
    int name = peekCharacter(isEscape ? 1 : 0);
    if ((isEscape ? "AZmMyY" : "^$").indexOf(name) < 0) {
      return null;
    }
    offset += isEscape ? 2 : 1;
    boolean acceptsNewline = anchorsAtLines && !isEscape;
    return switch (name) {
      case '^', 'A' ->
          (text, index) -> index == 0 || (acceptsNewline && text.charAt(index - 1) == '\n');
      case '$', 'Z' ->
          (text, index) -> index == text.length() || (acceptsNewline && text.charAt(index) == '\n');
      case 'm' -> (text, index) -> !hasWordBefore(text, index) && hasWordAfter(text, index);
      case 'M' -> (text, index) -> hasWordBefore(text, index) && !hasWordAfter(text, index);
      case 'y' -> (text, index) -> hasWordBefore(text, index) != hasWordAfter(text, index);
      default -> (text, index) -> hasWordBefore(text, index) == hasWordAfter(text, index);
    };
  }

  private RegexNode parseAtom(int depth) {
    if (isAtQuantifier()) {
      throw createSyntaxError("a quantifier has no operand");
    }
    int codePoint = readCodePoint();
    return switch (codePoint) {
      case '(' -> parseGroup(depth);
      case '[' -> parseBracket();
      case '.' -> createComplement(_ -> false);
      case '\\' -> {
        IntPredicate shorthand = parseShorthand();
        yield shorthand != null
            ? new Characters(shorthand)
            : createLiteral(parseEscapedCodePoint());
      }
      default -> createLiteral(codePoint);
    };
  }

  private RegexNode parseGroup(int depth) {
    if (Stream.of("?=", "?!", "?<=", "?<!").anyMatch(this::acceptText)) {
      throw createUnsupportedError("lookahead and lookbehind");
    }
    int number = acceptText("?:") ? 0 : ++groupCount;
    RegexNode child = parseAlternation(depth + 1);
    if (!acceptText(")")) {
      throw createSyntaxError("parentheses are not balanced");
    }
    return number == 0 ? child : new Group(number, child);
  }

  private boolean isAtQuantifier() {
    return "*+?".indexOf(peekCharacter(0)) >= 0
        || (peekCharacter(0) == '{' && isDigit(peekCharacter(1)));
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    skipComments();
    if (!isAtQuantifier()) {
      return atom;
    }
    int symbol = readCodePoint();
    int minCount = symbol == '+' ? 1 : 0;
    int maxCount = symbol == '?' ? 1 : UNBOUNDED;
    boolean isFixed = false;
    if (symbol == '{') {
      minCount = parseCount();
      isFixed = !acceptText(",");
      maxCount = isFixed ? minCount : isDigit(peekCharacter(0)) ? parseCount() : UNBOUNDED;
      if (!acceptText("}") || minCount > maxCount) {
        throw createSyntaxError("invalid repetition counts");
      }
    }
    Preference preference = acceptText("?") ? Preference.SHORTEST : Preference.LONGEST;
    return maxCount == 0
        ? new Sequence(List.of())
        : new Repetition(atom, minCount, maxCount, isFixed ? Preference.NONE : preference);
  }

  private int parseCount() {
    int count = parseNumber(10, 1, 6);
    if (count > MAX_REPETITION_COUNT) {
      throw createSyntaxError("a repetition count exceeds " + MAX_REPETITION_COUNT);
    }
    return count;
  }

  private RegexNode parseBracket() {
    if (pattern.startsWith("[:<:]]", offset) || pattern.startsWith("[:>:]]", offset)) {
      throw createUnsupportedError("[[:<:]] and [[:>:]]; use \\m and \\M");
    }
    boolean isComplement = acceptText("^");
    List<IntPredicate> members = new ArrayList<>();
    do {
      if (!members.isEmpty() && peekCharacter(0) == '-' && peekCharacter(1) != ']') {
        throw createSyntaxError("invalid character range");
      }
      members.add(parseBracketMember());
    } while (!acceptText("]"));
    IntPredicate union =
        codePoint -> {
          for (IntPredicate member : members) {
            if (member.test(codePoint)) {
              return true;
            }
          }
          return false;
        };
    return isComplement ? createComplement(union) : new Characters(union);
  }

  private IntPredicate parseBracketMember() {
    if (acceptText("[:")) {
      int end = Math.max(offset, pattern.indexOf(":]", offset));
      String name = pattern.substring(offset, end);
      IntPredicate member =
          CharacterClasses.findClass(
              ignoresCase && (name.equals("lower") || name.equals("upper")) ? "alpha" : name);
      if (member == null) {
        throw createSyntaxError("invalid character class");
      }
      offset = end + 2;
      return member;
    }
    if (acceptText("\\")) {
      IntPredicate shorthand = parseShorthand();
      if (shorthand != null) {
        return shorthand;
      }
      offset--;
    }
    int first = parseRangeBound();
    int last = peekCharacter(1) != ']' && acceptText("-") ? parseRangeBound() : first;
    if (last < first) {
      throw createSyntaxError("invalid character range");
    }
    return createRange(first, last);
  }

  private int parseRangeBound() {
    if (acceptText("[.") || acceptText("[=")) {
      throw createUnsupportedError("collating elements and equivalence classes");
    }
    if (acceptText("[:")) {
      throw createSyntaxError("invalid character range");
    }
    return acceptText("\\") ? parseEscapedCodePoint() : readCodePoint();
  }

  /** Parses the letter of a class escape such as {@code \d}, if there is one. */
  private @Nullable IntPredicate parseShorthand() {
    IntPredicate members =
        switch (peekCharacter(0)) {
          case 'd', 'D' -> CharacterClasses::isDigit;
          case 's', 'S' -> CharacterClasses::isSpace;
          case 'w', 'W' -> CharacterClasses::isWordCharacter;
          default -> null;
        };
    return members != null && Character.isUpperCase(readCodePoint()) ? members.negate() : members;
  }

  private int parseEscapedCodePoint() {
    if (peekCharacter(0) == '0') {
      return parseNumber(8, 1, 3);
    }
    int name = readCodePoint();
    if (isDigit(name)) {
      throw createUnsupportedError("backreferences");
    }
    return switch (name) {
      case 'a' -> 0x07;
      case 'b' -> '\b';
      case 'B' -> '\\';
      case 'c' -> readCodePoint() & 0x1F;
      case 'e' -> 0x1B;
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      case 'u' -> parseNumber(16, 4, 4);
      case 'U' -> parseNumber(16, 8, 8);
      case 'x' -> parseNumber(16, 1, 255);
      default -> {
        if (name < 0x80 && Character.isLetter(name)) {
          throw createSyntaxError("invalid escape \\" + (char) name);
        }
        yield name;
      }
    };
  }

  private int parseNumber(int radix, int minDigitCount, int maxDigitCount) {
    int start = offset;
    while (offset - start < maxDigitCount
        && peekCharacter(0) < 0x80
        && Character.digit(peekCharacter(0), radix) >= 0) {
      offset++;
    }
    Integer number = Ints.tryParse(pattern.substring(start, offset), radix);
    if (number == null || offset - start < minDigitCount) {
      throw createSyntaxError("invalid character code");
    }
    return number;
  }

  private RegexNode createLiteral(int codePoint) {
    return new Characters(createRange(codePoint, codePoint));
  }

  private IntPredicate createRange(int first, int last) {
    if (ignoresCase && first == last) {
      return codePoint ->
          codePoint == Character.toLowerCase(first) || codePoint == Character.toUpperCase(first);
    }
    IntPredicate range = codePoint -> codePoint >= first && codePoint <= last;
    return !ignoresCase
        ? range
        : codePoint -> {
          int lowerCase = Character.toLowerCase(codePoint);
          int upperCase = Character.toUpperCase(codePoint);
          return range.test(codePoint)
              || (range.test(lowerCase) && Character.toUpperCase(lowerCase) == codePoint)
              || (range.test(upperCase) && Character.toLowerCase(upperCase) == codePoint);
        };
  }

  private RegexNode createComplement(IntPredicate members) {
    return new Characters(
        excludesNewline ? members.negate().and(codePoint -> codePoint != '\n') : members.negate());
  }

  private void skipComments() {
    while (true) {
      if (acceptText("(?#")) {
        skipPast(')');
      } else if (ignoresWhitespace && acceptText("#")) {
        skipPast('\n');
      } else if (ignoresWhitespace && CharacterClasses.isSpace(peekCharacter(0))) {
        offset++;
      } else {
        return;
      }
    }
  }

  private void skipPast(char terminator) {
    int index = pattern.indexOf(terminator, offset);
    offset = index < 0 ? pattern.length() : index + 1;
  }

  private int peekCharacter(int distance) {
    return offset + distance < pattern.length() ? pattern.charAt(offset + distance) : END;
  }

  private int readCodePoint() {
    if (offset == pattern.length()) {
      throw createSyntaxError("unexpected end");
    }
    int codePoint = pattern.codePointAt(offset);
    offset += Character.charCount(codePoint);
    return codePoint;
  }

  private boolean acceptText(String text) {
    boolean isPresent = pattern.startsWith(text, offset);
    offset += isPresent ? text.length() : 0;
    return isPresent;
  }

  static void checkLimit(String quantity, int value, int limit) {
    if (value > limit) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "Regular expression is too large: %s=%d, limit=%d".formatted(quantity, value, limit));
    }
  }

  private LogLakeException createSyntaxError(String reason) {
    return new LogLakeException(
        ErrorCode.INVALID_REGULAR_EXPRESSION,
        "Invalid regular expression: %s: pattern=\"%s\", offset=%d"
            .formatted(reason, pattern, offset));
  }

  private static LogLakeException createUnsupportedError(String feature) {
    return new LogLakeException(
        ErrorCode.FEATURE_NOT_SUPPORTED, "Regular expressions do not support " + feature);
  }
}
