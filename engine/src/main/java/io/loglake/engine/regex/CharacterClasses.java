package io.loglake.engine.regex;

import java.util.HexFormat;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The POSIX character classes of the locale C.UTF-8. */
final class CharacterClasses {
  private CharacterClasses() {}

  static @Nullable IntPredicate findClass(String name) {
    return switch (name) {
      case "alnum" -> CharacterClasses::isAlphanumeric;
      case "alpha" -> codePoint -> isAlphanumeric(codePoint) && !isDigit(codePoint);
      case "ascii" -> codePoint -> codePoint < 0x80;
      case "blank" -> codePoint -> codePoint == ' ' || codePoint == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> CharacterClasses::isDigit;
      case "graph" -> CharacterClasses::isGraphic;
      case "lower" -> Character::isLowerCase;
      case "print" -> CharacterClasses::isPrintable;
      case "punct" -> codePoint -> isGraphic(codePoint) && !isAlphanumeric(codePoint);
      case "space" -> CharacterClasses::isSpace;
      case "upper" -> Character::isUpperCase;
      case "word" -> CharacterClasses::isWordCharacter;
      case "xdigit" -> HexFormat::isHexDigit;
      default -> null;
    };
  }

  static boolean isDigit(int codePoint) {
    return codePoint >= '0' && codePoint <= '9';
  }

  static boolean isSpace(int codePoint) {
    return Character.isWhitespace(codePoint) && (codePoint < 0x1C || codePoint > 0x1F);
  }

  static boolean isWordCharacter(int codePoint) {
    return codePoint == '_' || isAlphanumeric(codePoint);
  }

  static boolean hasWordBefore(String text, int offset) {
    return offset > 0 && isWordCharacter(text.codePointBefore(offset));
  }

  static boolean hasWordAfter(String text, int offset) {
    return offset < text.length() && isWordCharacter(text.codePointAt(offset));
  }

  private static boolean isAlphanumeric(int codePoint) {
    return Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
  }

  private static boolean isPrintable(int codePoint) {
    return Character.isDefined(codePoint) && !Character.isISOControl(codePoint);
  }

  private static boolean isGraphic(int codePoint) {
    return isPrintable(codePoint) && !isSpace(codePoint);
  }
}
