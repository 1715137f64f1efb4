package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlPostfixOperator;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.parser.SqlParserUtil.ToTreeListItem;

/**
 * Builds the tree of the grammar's flat list of operands and operators, with PostgreSQL's
 * precedence.
 */
public final class OperatorChain {
  private static final int SLICE = 1;
  private static final int OR = 2;
  private static final int AND = 3;
  private static final int NOT = 4;
  private static final int IS = 5;
  private static final int COMPARISON = 6;
  private static final int MEMBERSHIP = 7;
  private static final int OTHER = 8;
  private static final int ADDITION = 9;
  private static final int MULTIPLICATION = 10;
  private static final int POWER = 11;
  private static final int TIME_ZONE = 12;
  private static final int SIGN = 13;
  private static final int SUFFIX = 14;

  private final Deque<Object> items;

  private OperatorChain(List<Object> items) {
    this.items = new ArrayDeque<>(items);
  }

  public static SqlNode buildTree(List<Object> items) {
    OperatorChain chain = new OperatorChain(items);
    SqlNode tree = chain.readExpression(0);
    if (!chain.items.isEmpty()) {
      throw createSyntaxError((ToTreeListItem) chain.items.element(), "has no pattern");
    }
    return tree;
  }

  /**
   * Reads an operand and the following operators whose precedence is above {@code outerPrecedence}.
   */
  private SqlNode readExpression(int outerPrecedence) {
    SqlNode left = readOperand();
    while (items.peek() instanceof ToTreeListItem item
        && getPrecedence(item.getOperator()) > outerPrecedence) {
      items.remove();
      List<SqlNode> operands = new ArrayList<>(List.of(left));
      operands.addAll(readRightOperands(item));
      left = item.getOperator().createCall(item.getPos(), operands);
    }
    return left;
  }

  private SqlNode readOperand() {
    Object first = items.remove();
    if (!(first instanceof ToTreeListItem prefix)) {
      return (SqlNode) first;
    }
    SqlKind kind = prefix.getOperator().getKind();
    SqlNode operand = readExpression(kind == SqlKind.NOT ? NOT : SIGN);
    return kind == SqlKind.MINUS_PREFIX && operand instanceof SqlNumericLiteral number
        ? SqlLiteral.createNegative(number, prefix.getPos())
        : prefix.getOperator().createCall(prefix.getPos(), List.of(operand));
  }

  private List<SqlNode> readRightOperands(ToTreeListItem item) {
    SqlOperator operator = item.getOperator();
    int precedence = getPrecedence(operator);
    if (operator instanceof SqlPostfixOperator) {
      return List.of();
    }
    if (precedence == SUFFIX || isQuantifier(items.element())) {
      SqlNode operand = (SqlNode) items.remove();
      if (operator.equals(PostgresOperators.CAST) && acceptOperator(SqlKind.ITEM)) {
        throw new SqlException(
            ErrorCode.SYNTAX_ERROR,
            "syntax error: a subscript follows a type name",
            item.getPos().getColumnNum(),
            "Put the cast in parentheses.");
      }
      if (operand instanceof SqlCall slice
          && slice.getOperator().getName().equals(":")
          && acceptOperator(SqlKind.ITEM)) {
        throw new SqlException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "a subscript of several dimensions is not supported",
            item.getPos().getColumnNum(),
            null);
      }
      return List.of(operand);
    }
    return switch (operator.getKind()) {
      case IN, NOT_IN, SOME, ALL -> List.of((SqlNode) items.remove());
      case BETWEEN -> {
        SqlNode lowerBound = readExpression(NOT);
        if (!acceptOperator(SqlKind.AND)) {
          throw createSyntaxError(item, "needs AND");
        }
        yield List.of(lowerBound, readExpression(precedence));
      }
      case LIKE, SIMILAR -> {
        SqlNode pattern = readExpression(precedence);
        yield acceptOperator(SqlKind.ESCAPE)
            ? List.of(pattern, readExpression(precedence))
            : List.of(pattern);
      }
      default -> List.of(readExpression(precedence));
    };
  }

  private boolean acceptOperator(SqlKind kind) {
    boolean matches =
        items.peek() instanceof ToTreeListItem item && item.getOperator().getKind() == kind;
    if (matches) {
      items.remove();
    }
    return matches;
  }

  /** The grammar reads ANY and ALL after a pattern operator as function calls. */
  private static boolean isQuantifier(Object item) {
    return item instanceof SqlCall call
        && call.getOperator() instanceof SqlUnresolvedFunction
        && Set.of("any", "some", "all").contains(call.getOperator().getName());
  }

  private static int getPrecedence(SqlOperator operator) {
    if (operator instanceof SqlPostfixOperator) {
      return IS;
    }
    return switch (operator.getKind()) {
      case ESCAPE -> 0;
      case OR, UNION, EXCEPT -> OR;
      case AND, INTERSECT -> AND;
      case IS_DISTINCT_FROM, IS_NOT_DISTINCT_FROM -> IS;
      case EQUALS,
          NOT_EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          SOME,
          ALL ->
          COMPARISON;
      case BETWEEN, IN, NOT_IN, LIKE, SIMILAR -> MEMBERSHIP;
      case PLUS, MINUS -> ADDITION;
      case TIMES, DIVIDE, MOD -> MULTIPLICATION;
      case ITEM, DOT -> SUFFIX;
      default ->
          switch (operator.getName()) {
            case ":", "=>" -> SLICE;
            case "^" -> POWER;
            case PostgresOperators.AT_TIME_ZONE -> TIME_ZONE;
            case "::", PostgresOperators.COLLATE -> SUFFIX;
            default -> OTHER;
          };
    };
  }

  private static SqlException createSyntaxError(ToTreeListItem item, String problem) {
    return new SqlException(
        ErrorCode.SYNTAX_ERROR,
        "syntax error: " + item.getOperator().getKind() + " " + problem,
        item.getPos().getColumnNum(),
        null);
  }
}
