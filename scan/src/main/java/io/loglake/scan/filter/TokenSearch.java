package io.loglake.scan.filter;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.loglake.core.type.DataType;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code [NOT] LIKE} or {@code ILIKE} predicate as patterns for adjacent tokens of a {@link
 * TokenIndex}. For example, {@code %m/p/12%} needs tokens that match {@code %m}, {@code /p} and
 * {@code /12%}. Not thread-safe.
 */
final class TokenSearch {
  /** Each {@code _} may or may not match a delimiter, which doubles the sequences. */
  private static final int MAX_UNDERSCORE_COUNT = 4;

  private static final int MAX_PATTERN_LENGTH = 1000;
  private static final int ESCAPE = '\\';

  /** The wildcards among the code points of a parsed pattern. */
  private static final int ANY_CHARACTER = -1;

  private static final int ANY_TEXT = -2;

  private final String function;
  private final boolean isNegated;

  /** For each part between percent signs, the sequences of which one must match. */
  private final List<List<Sequence>> parts = new ArrayList<>();

  /** A pattern for one token, and the pairs of byte classes that a match has. */
  private record Subpattern(Supplier<Evaluator> predicate, IntList pairs) {}

  /** Subpatterns for adjacent tokens, the first of which is at a position in the given range. */
  private record Sequence(
      List<Subpattern> subpatterns, int minPosition, int maxPosition, boolean endsValue) {
    /** Returns the positions at which the signatures allow the first subpattern. */
    IntStream findStarts(TokenIndex index) {
      return IntStream.rangeClosed(
              minPosition,
              Math.min(
                  maxPosition,
                  Math.min(index.getPositionCount(), TokenIndex.OVERFLOW_POSITION)
                      - subpatterns.size()))
          .filter(
              start ->
                  IntStream.range(0, subpatterns.size())
                      .allMatch(
                          subpattern ->
                              index.hasPairs(
                                  start + subpattern, subpatterns.get(subpattern).pairs)));
    }
  }

  private TokenSearch(String function, boolean isNegated, IntList pattern) {
    this.function = function;
    this.isNegated = isNegated;
    for (int start = 0, end = 0; end <= pattern.size(); end++) {
      if (end == pattern.size() || pattern.getInt(end) == ANY_TEXT) {
        if (start < end) {
          parts.add(
              createSequences(pattern.subList(start, end), start == 0, end == pattern.size()));
        }
        start = end + 1;
      }
    }
  }

  /** Returns null unless {@code predicate} matches a column with a valid constant pattern. */
  static @Nullable TokenSearch tryCreate(Expression predicate) {
    boolean isNegated = predicate instanceof Call call && call.function().equals("not");
    if (!((isNegated ? ((Call) predicate).arguments().getFirst() : predicate) instanceof Call like
        && Set.of("like", "ilike").contains(like.function())
        && like.arguments().size() == 2
        && like.arguments().getFirst() instanceof ColumnReference
        && like.arguments().getLast() instanceof Literal literal
        && literal.value() instanceof String text
        && text.length() <= MAX_PATTERN_LENGTH)) {
      return null;
    }
    IntArrayList pattern = new IntArrayList();
    boolean isEscaped = false;
    for (int codePoint : text.codePoints().toArray()) {
      if (isEscaped) {
        pattern.add(codePoint);
      } else if (codePoint != ESCAPE) {
        pattern.add(codePoint == '%' ? ANY_TEXT : codePoint == '_' ? ANY_CHARACTER : codePoint);
      }
      isEscaped = !isEscaped && codePoint == ESCAPE;
    }
    return isEscaped
            || pattern.intStream().allMatch(codePoint -> codePoint < 0)
            || countUnderscores(pattern) > MAX_UNDERSCORE_COUNT
        ? null
        : new TokenSearch(like.function(), isNegated, pattern);
  }

  /** Returns the positions whose blocks {@link #restrictRows} reads. */
  BitSet findPositions(TokenIndex index) {
    BitSet positions = new BitSet();
    positions.set(0, isNegated);
    positions.set(TokenIndex.OVERFLOW_POSITION);
    for (Sequence sequence : Iterables.concat(parts)) {
      int length = sequence.subpatterns.size() + (sequence.endsValue ? 1 : 0);
      sequence.findStarts(index).forEach(start -> positions.set(start, start + length));
    }
    return positions.get(0, index.getPositionCount());
  }

  /**
   * Keeps the {@code rows} that certainly match, and returns those that the index cannot decide.
   */
  long[] restrictRows(TokenIndex index, long[] rows) {
    long[] undecided = rows.clone();
    index.restrictByPresence(TokenIndex.OVERFLOW_POSITION, true, undecided);
    long[] matches = rows;
    for (List<Sequence> part : parts) {
      matches = matchPart(index, part, matches);
    }
    if (parts.size() > 1) {
      // The parts may overlap or be out of order.
      Bitmaps.unite(undecided, matches);
    }
    if (isNegated) {
      index.restrictByPresence(0, true, rows);
      Bitmaps.subtract(rows, matches);
    } else {
      Bitmaps.intersect(rows, matches);
    }
    Bitmaps.subtract(rows, undecided);
    return undecided;
  }

  private static long[] matchPart(TokenIndex index, List<Sequence> part, long[] candidates) {
    long[] matches = new long[candidates.length];
    for (Sequence sequence : part) {
      for (int start : sequence.findStarts(index).toArray()) {
        long[] rows = candidates.clone();
        for (int subpattern = 0;
            subpattern < sequence.subpatterns.size() && !Bitmaps.isEmpty(rows);
            subpattern++) {
          index.restrictByToken(
              start + subpattern, sequence.subpatterns.get(subpattern).predicate.get(), rows);
        }
        if (sequence.endsValue) {
          index.restrictByPresence(start + sequence.subpatterns.size(), false, rows);
        }
        Bitmaps.unite(matches, rows);
      }
    }
    return matches;
  }

  private static int countUnderscores(IntList pattern) {
    return (int) pattern.intStream().filter(codePoint -> codePoint == ANY_CHARACTER).count();
  }

  /**
   * Returns a sequence for each subset of the underscores of {@code part} that match delimiters.
   */
  private List<Sequence> createSequences(IntList part, boolean startsValue, boolean endsValue) {
    List<Sequence> sequences = new ArrayList<>();
    for (int subset = 0; subset < 1 << countUnderscores(part); subset++) {
      List<Subpattern> subpatterns = new ArrayList<>();
      int minPosition = 0;
      int start = 0;
      boolean startsToken = startsValue;
      for (int end = 0, underscore = 0; end < part.size(); end++) {
        int codePoint = part.getInt(end);
        if (codePoint == ANY_CHARACTER
            ? (subset >>> underscore++ & 1) != 0
            : isDelimiter(codePoint)) {
          if (end == 0 && !startsValue) {
            minPosition = 1;
          } else {
            subpatterns.add(createSubpattern(part.subList(start, end), startsToken, true));
          }
          start = end;
          startsToken = true;
        }
      }
      subpatterns.add(createSubpattern(part.subList(start, part.size()), startsToken, endsValue));
      sequences.add(
          new Sequence(subpatterns, minPosition, startsValue ? 0 : Integer.MAX_VALUE, endsValue));
    }
    return sequences;
  }

  private Subpattern createSubpattern(IntList codePoints, boolean startsToken, boolean endsToken) {
    // A delimiter can only start a token, and the engine searches fastest without an anchor.
    boolean needsAnchor = startsToken && (endsToken || !isDelimiter(codePoints.getInt(0)));
    StringBuilder pattern = new StringBuilder(needsAnchor ? "" : "%");
    IntArrayList pairs = new IntArrayList();
    int previous = ANY_CHARACTER;
    for (int codePoint : codePoints) {
      if (codePoint == ANY_CHARACTER) {
        pattern.append('_');
      } else {
        pattern.appendCodePoint(ESCAPE).appendCodePoint(codePoint);
      }
      if (hasByteClass(previous) && hasByteClass(codePoint)) {
        pairs.add(
            TokenIndex.computeByteClass(previous) << TokenIndex.BYTE_CLASS_BITS
                | TokenIndex.computeByteClass(codePoint));
      }
      previous = codePoint;
    }
    Expression predicate =
        new Call(
            function,
            List.of(
                new ColumnReference(0, DataType.VARCHAR),
                new Literal(pattern + (endsToken ? "" : "%"), DataType.VARCHAR)),
            DataType.BOOLEAN);
    return new Subpattern(Suppliers.memoize(() -> ExpressionCompiler.compile(predicate)), pairs);
  }

  /** Two characters outside ASCII, U+0130 and U+212A, have the lower cases i and k. */
  private boolean hasByteClass(int codePoint) {
    return codePoint >= 0
        && codePoint <= Byte.MAX_VALUE
        && (function.equals("like") || "iIkK".indexOf(codePoint) < 0);
  }

  private static boolean isDelimiter(int codePoint) {
    return TokenIndex.DELIMITERS.indexOf(codePoint) >= 0;
  }
}
