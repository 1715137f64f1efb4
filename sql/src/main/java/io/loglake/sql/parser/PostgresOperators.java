package io.loglake.sql.parser;

import io.loglake.core.ErrorCode;
import io.loglake.sql.SqlException;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * The operators that the grammar adds to Calcite's, with PostgreSQL's precedence on Calcite's
 * scale.
 */
public final class PostgresOperators {
  /**
   * Its second operand is an identifier that holds a canonical type name. Only a subscript binds
   * tighter.
   */
  public static final SqlOperator CAST = createOperator("::", 94);

  public static final String AT_TIME_ZONE = "at time zone";

  /** Its operand is the call of a function in FROM. */
  public static final SqlOperator WITH_ORDINALITY =
      new SqlSpecialOperator("with ordinality", SqlKind.OTHER);

  private PostgresOperators() {}

  public static SqlCall addOrdinality(SqlCall table) {
    return table
        .getOperator()
        .createCall(
            table.getParserPosition(),
            WITH_ORDINALITY.createCall(table.getParserPosition(), table.getOperandList()));
  }

  public static SqlCall createCast(SqlNode value, String typeName, SqlParserPos position) {
    return CAST.createCall(position, value, new SqlIdentifier(typeName, position));
  }

  /** Returns the target of a cast. */
  public static String getCastTypeName(SqlCall cast) {
    if (cast.operand(1) instanceof SqlIdentifier typeName) {
      return typeName.getSimple();
    }
    throw new SqlException(
        ErrorCode.SYNTAX_ERROR,
        "syntax error: a subscript follows a type name",
        cast.getParserPosition().getColumnNum(),
        "Put the cast in parentheses.");
  }

  /**
   * Calcite's precedence is 32 for LIKE, 40 for addition, 60 for multiplication and 80 for a sign.
   */
  public static SqlOperator createOperator(String name) {
    return createOperator(
        name,
        switch (name) {
          case AT_TIME_ZONE -> 72;
          case "^" -> 70;
          case ":", "=>" -> 20;
          default -> 36;
        });
  }

  private static SqlOperator createOperator(String name, int precedence) {
    return new SqlBinaryOperator(name, SqlKind.OTHER, precedence, true, null, null, null);
  }
}
