package io.loglake.sql.parser;

import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The operators that the grammar adds to Calcite's. {@link OperatorChain} has their precedence. */
public final class PostgresOperators {
  /** Its second operand is an identifier that holds a canonical type name. */
  public static final SqlOperator CAST = createOperator("::");

  public static final String AT_TIME_ZONE = "at time zone";

  /** Its second operand is an identifier that holds the name of the collation. */
  public static final String COLLATE = "collate";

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

  public static SqlOperator createOperator(String name) {
    return new SqlSpecialOperator(name, SqlKind.OTHER);
  }
}
