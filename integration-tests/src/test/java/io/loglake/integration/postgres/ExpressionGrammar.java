package io.loglake.integration.postgres;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates SQL from the rules of {@code functions.txt}, which describes the notation. */
final class ExpressionGrammar {
  private static final Pattern RULE = Pattern.compile("(\\w+) := (.*)");
  private static final Pattern REFERENCE = Pattern.compile("<(\\w+)(?:\\*(\\d+))?>");

  private final ListMultimap<String, String> alternativesByRule = ArrayListMultimap.create();
  private final List<String> templates = new ArrayList<>();

  ExpressionGrammar(String definition) {
    for (String line : definition.lines().toList()) {
      Matcher rule = RULE.matcher(line);
      if (rule.matches()) {
        alternativesByRule.putAll(rule.group(1), Splitter.on(" ; ").split(rule.group(2)));
      } else if (!line.isBlank() && !line.startsWith("#")) {
        templates.add(line);
      }
    }
    alternativesByRule.put("empty", "");
    alternativesByRule.put("space", " ");
    alternativesByRule.put("newline", "\n");
  }

  List<String> getTemplates() {
    return templates;
  }

  String expandTemplate(String template, Random random) {
    return REFERENCE
        .matcher(template)
        .replaceAll(
            reference -> {
              List<String> alternatives = alternativesByRule.get(reference.group(1));
              if (alternatives.isEmpty()) {
                throw new IllegalArgumentException("Undefined rule: " + reference.group());
              }
              int count =
                  reference.group(2) == null
                      ? 1
                      : random.nextInt(Integer.parseInt(reference.group(2)) + 1);
              StringBuilder text = new StringBuilder();
              for (int index = 0; index < count; index++) {
                text.append(
                    expandTemplate(alternatives.get(random.nextInt(alternatives.size())), random));
              }
              return Matcher.quoteReplacement(text.toString());
            });
  }
}
