package io.loglake.scan.streaming;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.loglake.core.table.Column;
import io.loglake.engine.function.LikePattern;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Substrings that {@code column} has in every row that passes a conjunct, up to ASCII case. */
record TextCondition(Column column, List<byte[]> substrings) {
  /** The column references of {@code conjunct} index {@code columns}. */
  static Optional<TextCondition> extract(Expression conjunct, List<Column> columns) {
    if (!(conjunct instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst() instanceof ColumnReference reference
        && call.arguments().getLast() instanceof Literal literal
        && literal.value() instanceof String text)) {
      return Optional.empty();
    }
    Stream<String> substrings =
        switch (call.function()) {
          case "=", "starts_with" -> Stream.of(text);
          case "like" -> LikePattern.listLiteralRuns(text).stream();
          case "ilike" ->
              LikePattern.listLiteralRuns(text).stream()
                  .flatMap(Splitter.on(CharMatcher.ascii().negate())::splitToStream);
          default -> Stream.empty();
        };
    return Optional.of(substrings.map(part -> part.getBytes(StandardCharsets.UTF_8)).toList())
        .filter(parts -> !parts.isEmpty())
        .map(parts -> new TextCondition(columns.get(reference.index()), parts));
  }
}
