package io.loglake.query;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates queries over a {@link RandomTable} from {@code query-grammar.txt}. */
final class RandomQueries {
  private static final Pattern REFERENCE = Pattern.compile("\\{([a-z_]+)(\\d?)}");

  private final Map<String, List<String>> alternativesByRule = new HashMap<>();
  private final RandomTable table;

  RandomQueries(RandomTable table) throws IOException {
    this.table = table;
    List<String> alternatives = new ArrayList<>();
    for (String line :
        Resources.readLines(
            Resources.getResource(RandomQueries.class, "query-grammar.txt"),
            StandardCharsets.UTF_8)) {
      if (line.startsWith(" ")) {
        alternatives.addAll(Splitter.on(" ; ").splitToList(line.strip()));
      } else if (!line.startsWith("#")) {
        alternatives = new ArrayList<>();
        alternativesByRule.put(line, alternatives);
      }
    }
  }

  /** Queries with one {@code shapeSeed} differ in their times and in half of the other literals. */
  String createQuery(long shapeSeed, int repetition) {
    return expandRule(
        System.getProperty("random.startRule", "query"),
        new SplittableRandom(shapeSeed),
        repetition,
        new HashMap<>());
  }

  private String expandRule(
      String rule, SplittableRandom shape, int repetition, Map<String, String> textByReference) {
    List<String> alternatives = alternativesByRule.get(rule);
    if (alternatives == null) {
      boolean isVariable = shape.nextBoolean() || rule.endsWith("time");
      long literalSeed = shape.nextLong() * (isVariable ? 2L * repetition + 1 : 1);
      return createLiteral(rule, new Random(literalSeed));
    }
    return REFERENCE
        .matcher(alternatives.get(shape.nextInt(alternatives.size())))
        .replaceAll(
            reference -> {
              String text = expandRule(reference.group(1), shape, repetition, textByReference);
              return Matcher.quoteReplacement(
                  reference.group(2).isEmpty()
                      ? text
                      : textByReference.computeIfAbsent(reference.group(), _ -> text));
            });
  }

  private String createLiteral(String rule, Random random) {
    return switch (rule) {
      case "table" -> table.name;
      case "kind" -> "'" + pickElement(RandomTable.KINDS, random) + "'";
      case "device" -> "'d" + random.nextInt(13) + "'";
      case "status" -> String.valueOf(RandomTable.drawSkewedIndex(random, 300) - 3);
      case "bigint" ->
          "("
              + (random.nextBoolean()
                  ? pickElement(RandomTable.EXTREME_INTEGERS, random)
                  : random.nextInt(100_000))
              + ")";
      case "double" ->
          "'"
              + (random.nextBoolean()
                  ? pickElement(RandomTable.SPECIAL_DOUBLES, random)
                  : random.nextInt(-40, 400) / 4.0)
              + "'::float8";
      case "decimal" ->
          BigDecimal.valueOf(random.nextInt(-500, 5000), random.nextInt(4)).toString();
      case "actor" -> createId(table.actorFormat, table.actorCount, random);
      case "item" -> createId(table.itemFormat, table.itemCount, random);
      case "session" -> createId(table.sessionFormat, 2000, random);
      case "request" -> createId(table.requestFormat, 200_000, random);
      case "token" -> pickElement(RandomTable.TOKENS, random);
      case "escaped_token" ->
          pickElement(RandomTable.TOKENS, random).replaceAll("[%_\\\\]", "\\\\$0");
      case "path_part" ->
          RandomTable.createPath(random)
              .codePoints()
              .limit(1 + random.nextInt(3))
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      case "status_list", "item_list", "actor_list", "request_list", "bigint_list", "double_list" ->
          Stream.generate(() -> createLiteral(rule.replace("_list", ""), random))
              .limit(12 + random.nextInt(40))
              .collect(Collectors.joining(", "));
      case "time" -> createTime(table.spanMillis + table.spanMillis / 8, random);
      case "early_time" -> createTime(table.spanMillis / 3, random);
      case "window" ->
          "INTERVAL '"
              + pickElement(
                  List.of(
                      "0 seconds",
                      "2 milliseconds",
                      "1 second",
                      "20 seconds",
                      "10 minutes",
                      "1 day",
                      "500 days"),
                  random)
              + "'";
      default -> throw new IllegalArgumentException("Unknown rule: " + rule);
    };
  }

  private String createTime(long maxOffsetMillis, Random random) {
    long millis = table.startMillis + random.nextLong(maxOffsetMillis);
    return "'" + Instant.ofEpochMilli(random.nextBoolean() ? millis : millis / 1000 * 1000) + "'";
  }

  private static String createId(RandomTable.IdFormat format, int idCount, Random random) {
    Object value =
        format.createValue(
            RandomTable.drawSkewedIndex(random, random.nextBoolean() ? 10 : idCount));
    return value instanceof String ? "'" + value + "'" : "(" + value + ")";
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
