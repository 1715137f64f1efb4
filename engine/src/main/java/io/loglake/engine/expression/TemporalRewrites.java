package io.loglake.engine.expression;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.MILLISECOND_MICROS;
import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.engine.function.FixedTimeBins;
import io.loglake.engine.function.Kernels;
import io.loglake.engine.function.TemporalCasts;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rewrites calls over a converted date or timestamp to calls over the value itself, so that scans
 * see a stored column with literals in its own unit.
 */
public final class TemporalRewrites {
  private TemporalRewrites() {}

  /**
   * The operand values at which a cast reaches a constant: values below {@code low} convert to
   * less, and values from {@code high} on do not. The two differ only where the cast is not
   * monotonic.
   */
  private record Threshold(long low, long high) {
    boolean isExact() {
      return low == high;
    }
  }

  /**
   * Returns an equivalent of {@code call}, whose arguments already have the types of its signature.
   */
  public static Call rewriteCall(Call call) {
    return switch (call.function()) {
      case "<", "<=", ">", ">=", "=", "<>", "is_distinct_from", "in" ->
          call.arguments().getFirst() instanceof Call cast
                  && isInvertible(cast)
                  && call.arguments().stream()
                      .skip(1)
                      .allMatch(operand -> operand instanceof Literal(Long _, _))
              ? rewriteComparison(call, cast)
              : call;

      default -> call;
    };
  }

  /**
   * Returns the conjuncts of {@code predicate}, rewriting those whose bounds it does not have yet.
   */
  public static List<Expression> rewriteConjuncts(Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    Set<Expression> existing = new HashSet<>(conjuncts);
    return conjuncts.stream()
        .map(
            conjunct -> {
              Expression rewritten = conjunct instanceof Call call ? rewriteCall(call) : conjunct;
              return existing.containsAll(Expressions.splitConjuncts(rewritten))
                  ? conjunct
                  : rewritten;
            })
        .toList();
  }

  private static boolean isInvertible(Call cast) {
    return TemporalCasts.isTemporalCast(cast)
        && (!Kernels.getArgumentType(cast, 0).withTimeZone()
            || TemporalCasts.getZone(cast) instanceof ZoneOffset);
  }

  private static Call rewriteComparison(Call call, Call cast) {
    Expression operand = cast.arguments().getFirst();
    List<Expression> narrowed = new ArrayList<>(List.of(operand));
    for (int index = 1; index < call.arguments().size(); index++) {
      long constant = (Long) requireNonNull(Kernels.findConstant(call, index));
      Threshold start = findThreshold(cast, constant);
      Threshold end = findThreshold(cast, constant + 1);
      if (!start.isExact() || !end.isExact() || end.low() != start.low() + 1) {
        return createBounds(call, operand, start, end);
      }
      narrowed.add(new Literal(start.low(), operand.type()));
    }
    return rewriteCall(new Call(call.function(), narrowed, DataType.BOOLEAN));
  }

  /**
   * Rewrites a comparison with a constant that is the result of no operand value, or of several.
   */
  private static Call createBounds(Call call, Expression operand, Threshold start, Threshold end) {
    List<Call> conjuncts =
        new ArrayList<>(
            switch (call.function()) {
              case ">=" -> List.of(createComparison(">=", operand, start.low()));
              case ">" -> List.of(createComparison(">", operand, end.low() - 1));
              case "<" -> List.of(createComparison("<", operand, start.high()));
              case "<=" -> List.of(createComparison("<=", operand, end.high() - 1));
              case "=" ->
                  List.of(
                      createComparison(">=", operand, start.low()),
                      createComparison("<", operand, end.high()));
              default -> List.<Call>of();
            });
    if (conjuncts.isEmpty() || !start.isExact() || !end.isExact()) {
      conjuncts.add(call);
    }
    return conjuncts.size() == 1
        ? conjuncts.getFirst()
        : new Call("and", List.copyOf(conjuncts), DataType.BOOLEAN);
  }

  private static Call createComparison(String operator, Expression operand, long value) {
    return rewriteCall(
        new Call(operator, List.of(operand, new Literal(value, operand.type())), DataType.BOOLEAN));
  }

  private static Threshold findThreshold(Call cast, long constant) {
    long micros = constant * Timestamps.getUnitMicros(cast.type());
    ZoneConverter zone = new ZoneConverter(TemporalCasts.getZone(cast));
    Threshold threshold =
        cast.type().withTimeZone()
            ? findLocalThreshold(zone, micros)
            : new Threshold(zone.toInstant(micros), zone.toInstant(micros));
    long unitMicros = Timestamps.getUnitMicros(Kernels.getArgumentType(cast, 0));
    return new Threshold(
        Math.ceilDiv(threshold.low(), unitMicros), Math.ceilDiv(threshold.high(), unitMicros));
  }

  private static Threshold findLocalThreshold(ZoneConverter zone, long instantMicros) {
    long localMicros = zone.toLocal(instantMicros);
    if (zone.toInstant(localMicros) != instantMicros) {
      // No local time converts to the first occurrence of a repeated hour.
      long repeatStart = zone.toLocal(zone.getPeriod(instantMicros).endMicros());
      return new Threshold(repeatStart, repeatStart);
    }
    // A skipped hour converts to the same instants as the hour after it.
    long skippedMicros = instantMicros + zone.getOffsetMicros(instantMicros - DAY_MICROS);
    return new Threshold(
        zone.toInstant(skippedMicros) == instantMicros ? skippedMicros : localMicros, localMicros);
  }

  /**
   * Bins a value of milliseconds in that unit, if the stride and the origin are whole milliseconds.
   * This changes the type of {@code call}, so it is a part of type resolution.
   */
  public static Call rewriteBinning(Call call) {
    if (call.arguments().get(1) instanceof Call cast
        && TemporalCasts.isTemporalCast(cast)
        && Timestamps.getUnitMicros(Kernels.getArgumentType(cast, 0)) == MILLISECOND_MICROS
        && Kernels.findConstant(call, 0) instanceof Interval stride
        && stride.micros() % MILLISECOND_MICROS == 0
        && Kernels.findConstant(call, 2) instanceof Long origin
        && origin % MILLISECOND_MICROS == 0) {
      DataType type = DataType.getTimestamp(call.type().withTimeZone(), false);
      return new Call(
          FixedTimeBins.MILLISECOND_FUNCTION,
          List.of(
              call.arguments().getFirst(),
              FunctionCatalog.resolveCast(
                  cast.arguments().getFirst(), type, TemporalCasts.getZone(cast)),
              new Literal(origin / MILLISECOND_MICROS, type)),
          type);
    }
    return call;
  }
}
