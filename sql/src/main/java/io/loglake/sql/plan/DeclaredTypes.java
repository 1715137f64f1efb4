package io.loglake.sql.plan;

import com.google.common.collect.Sets;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tracks the PostgreSQL types of the values of one statement that the engine holds in another type,
 * through subqueries and conditional expressions.
 */
public final class DeclaredTypes {
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of("case", "coalesce", "greatest", "least", "nullif");
  private static final Map<String, Type> TYPE_BY_FUNCTION =
      Map.of(
          "cast_to_smallint", Type.SMALLINT, "cast_to_char", Type.CHAR, "cast_to_json", Type.JSON);

  private final IdentityHashMap<Expression, Type> typeByValue = new IdentityHashMap<>();

  /** A type for which some operations differ from those of the engine's type. */
  public enum Type {
    SMALLINT,
    CHAR,
    JSON,
    REAL,
    /** A type that the engine implements itself. */
    OTHER
  }

  /** Sets the type of the instance {@code value}; equal expressions are not affected. */
  public void setType(Expression value, Type type) {
    typeByValue.put(value, type);
  }

  /** Gives {@code column} the declared type of {@code source}, if that has one. */
  void copyType(Expression source, ColumnReference column) {
    Type type = findType(source);
    if (type != Type.OTHER) {
      setType(column, type);
    }
  }

  /** Returns an instance equal to {@code value} that has {@code type}. */
  public Expression declareType(Expression value, Type type) {
    if (findType(value) == type) {
      return value;
    }
    Expression copy =
        switch (value) {
          case Literal literal -> new Literal(literal.value(), literal.type());
          case ColumnReference column -> new ColumnReference(column.index(), column.type());
          case Call call -> new Call(call.function(), call.arguments(), call.type());
        };
    setType(copy, type);
    return copy;
  }

  private Type findType(Expression value) {
    return Stream.of(Type.values())
        .filter(type -> hasType(value, type))
        .findFirst()
        .orElse(Type.OTHER);
  }

  /** Returns whether {@code value} selects among values of {@code type} and constants only. */
  public boolean hasType(Expression value, Type type) {
    if (!(value instanceof Call)) {
      return typeByValue.get(value) == type;
    }
    boolean hasMatch = false;
    Set<Expression> visited = Sets.newIdentityHashSet();
    Deque<Expression> pending = new ArrayDeque<>(List.of(value));
    while (!pending.isEmpty()) {
      Expression source = pending.pop();
      Type sourceType = typeByValue.get(source);
      if (sourceType == null && source instanceof Call call) {
        sourceType = TYPE_BY_FUNCTION.get(call.function());
      }
      if (sourceType == type) {
        hasMatch = true;
      } else if (sourceType != null) {
        return false;
      } else if (source instanceof Call call && SELECTING_FUNCTIONS.contains(call.function())) {
        listResults(call).stream().filter(visited::add).forEach(pending::push);
      } else if (!(source instanceof Literal)) {
        return false;
      }
    }
    return hasMatch;
  }

  private static List<Expression> listResults(Call call) {
    int count = call.arguments().size();
    return IntStream.range(0, count)
        .filter(index -> !call.function().equals("case") || index % 2 == 1 || index == count - 1)
        .mapToObj(call.arguments()::get)
        .toList();
  }
}
