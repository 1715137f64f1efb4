package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class DefinitionLimitTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  void limitsTheTotalSizeOfViews() {
    String definition = "CREATE OR REPLACE VIEW v%d AS SELECT '" + "x".repeat(900_000) + "' AS t";
    for (int index = 0; index < 37; index++) {
      fixture.queryRows(definition.formatted(index));
    }

    SqlFixture.assertErrorCode(
        fixture.session, definition.formatted(37), ErrorCode.PROGRAM_LIMIT_EXCEEDED);

    fixture.queryRows(definition.formatted(0));
    fixture.queryRows("DROP VIEW v0");
    fixture.queryRows(definition.formatted(37));
    assertThat(fixture.queryRows("SELECT length(t) FROM v37")).containsExactly("900000");
  }

  @Test
  void limitsUsersAndGrantsButNoRestriction() {
    fixture.queryRows("CREATE USER ann PASSWORD 'secret' ROLE admin");
    fixture.queryRows("CREATE USER bob PASSWORD 'secret' ROLE restricted");
    String account = fixture.catalog.getProperties("user/ann").get("user/ann").value();
    for (int index = 0; index < 33; index++) {
      String padding = " ".repeat((1 << 20) - account.length());
      fixture.catalog.compareAndSetProperty("user/copy" + index, 0, account + padding);
    }

    for (String sql :
        List.of("CREATE USER eve PASSWORD 'secret'", "GRANT SELECT ON events TO bob")) {
      SqlFixture.assertErrorCode(fixture.session, sql, ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    }
    fixture.queryRows("ALTER USER ann ROLE restricted");
    fixture.queryRows("DROP USER bob");
  }
}
