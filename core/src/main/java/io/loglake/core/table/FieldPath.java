package io.loglake.core.table;

import com.google.common.base.Ascii;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The location of a value in a JSON record, such as {@code $.context.page.url}, {@code
 * $.items[0].sku} or {@code $."a.b"}.
 *
 * @param steps starts with a {@link Key}
 */
public record FieldPath(List<Step> steps) {
  private static final int MAX_STEP_COUNT = 32;
  private static final int MAX_LENGTH = 1000;
  private static final String PLAIN_NAME = "[^.\\[\\]\"*\\s]+";
  private static final Pattern STEP =
      Pattern.compile("\\.(" + PLAIN_NAME + ")|\\.\"([^\"]*)\"|\\[(\\d{1,6})]");

  /** One level of nesting. */
  public sealed interface Step {}

  /** The field of an object with exactly this name. */
  public record Key(String name) implements Step {}

  /** An element of an array, counted from 0. */
  public record Element(int index) implements Step {}

  /** Parses {@code text}, whose leading {@code $.} is optional. */
  public static FieldPath parse(String text) {
    String stepsText = addRoot(text).substring(1);
    Matcher matcher = STEP.matcher(stepsText);
    List<Step> steps = new ArrayList<>();
    while (matcher.lookingAt()) {
      steps.add(
          matcher.group(3) != null
              ? new Element(Integer.parseInt(matcher.group(3)))
              : new Key(Objects.requireNonNullElse(matcher.group(1), matcher.group(2))));
      matcher.region(matcher.end(), stepsText.length());
    }
    if (matcher.regionStart() < stepsText.length()
        || text.length() > MAX_LENGTH
        || steps.isEmpty()
        || steps.size() > MAX_STEP_COUNT
        || steps.getFirst() instanceof Element) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected a path such as '$.context.page.url' or '$.items[0].\"unit price\"', of at most %d steps and %d characters: path=%s"
              .formatted(MAX_STEP_COUNT, MAX_LENGTH, Ascii.truncate(text, MAX_LENGTH, "...")));
    }
    return new FieldPath(List.copyOf(steps));
  }

  /** Returns the name of the top-level field. */
  public String getFieldName() {
    return ((Key) steps.getFirst()).name();
  }

  /** Returns the steps within the top-level field. */
  public List<Step> getNestedSteps() {
    return steps.subList(1, steps.size());
  }

  /** Returns the text of a path. {@code fieldName} needs no quotes. */
  public static String formatPath(String fieldName, List<Step> nestedSteps) {
    StringBuilder text = new StringBuilder("$." + fieldName);
    for (Step step : nestedSteps) {
      text.append(
          switch (step) {
            case Element(int index) -> "[" + index + "]";
            case Key(String name) -> name.matches(PLAIN_NAME) ? "." + name : ".\"" + name + "\"";
          });
    }
    return text.toString();
  }

  /** Returns {@code text} with its leading {@code $}. */
  public static String addRoot(String text) {
    return text.equals("$") || text.startsWith("$.") || text.startsWith("$[") ? text : "$." + text;
  }
}
