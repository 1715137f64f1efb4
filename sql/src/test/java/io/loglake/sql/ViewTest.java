package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  void plansAViewAsItsQuery() {
    fixture.queryRows("CREATE VIEW buys AS SELECT * FROM events WHERE event_type = 'buy'");
    fixture.queryRows("CREATE USER ann PASSWORD 'secret' ROLE restricted");
    fixture.queryRows("GRANT SELECT ON buys TO ann");
    fixture.executedPlans.clear();
    String query = "SELECT campaign_id, sum(amount) FROM %s user_id = 1 GROUP BY 1";

    fixture.queryRows(query.formatted("events WHERE event_type = 'buy' AND"));
    fixture.queryRows(query.formatted("buys WHERE"));
    SqlFixture.queryRows(
        fixture.service.openSession("ann", Map.of()), query.formatted("buys WHERE"));

    assertThat(fixture.executedPlans).hasSize(3).containsOnly(fixture.executedPlans.getFirst());
  }

  @Test
  void failsIfAConcurrentStatementReplacedItsTable() {
    fixture.queryRows("CREATE VIEW ids AS SELECT user_id FROM events");
    fixture.catalog.dropTable("events");
    fixture.queryRows("CREATE TABLE events (user_id BIGINT)");

    assertThatThrownBy(() -> fixture.queryRows("TABLE ids"))
        .hasMessageContaining("view \"ids\" reads the table \"events\"");
    fixture.queryRows("CREATE OR REPLACE VIEW ids AS SELECT user_id FROM events");
    assertThat(fixture.queryRows("SELECT count(*) FROM ids")).containsExactly("0");
  }

  @Test
  void failsAtASnapshotWithoutAUsedColumn() {
    String snapshotId = fixture.queryRows("SELECT current_snapshot_id()").getFirst();
    fixture.queryRows("ALTER TABLE events ADD COLUMN country VARCHAR");
    fixture.queryRows("CREATE VIEW countries AS SELECT country FROM events");
    fixture.queryRows("CREATE VIEW ids AS SELECT user_id FROM events");
    fixture.queryRows("SET snapshot_id = " + snapshotId);

    assertThatThrownBy(() -> fixture.queryRows("TABLE countries"))
        .hasMessageContaining("column \"country\"");
    assertThat(fixture.queryRows("SELECT count(*) FROM ids")).containsExactly("10");
  }

  @Test
  void refusesACycle() {
    fixture.queryRows("CREATE VIEW a AS SELECT 1 AS n");
    fixture.queryRows("CREATE VIEW b AS TABLE a");

    for (String name : List.of("a", "b")) {
      assertThatThrownBy(() -> fixture.queryRows("CREATE OR REPLACE VIEW a AS TABLE " + name))
          .hasMessage("view \"a\" would read itself");
    }
    assertThat(fixture.queryRows("TABLE b")).containsExactly("1");
  }

  @Test
  void refusesViewsThatExpandPastTheOperatorLimit() {
    fixture.queryRows("CREATE VIEW v0 AS SELECT user_id FROM events");
    for (int level = 1; level <= 40; level++) {
      fixture.queryRows(
          "CREATE VIEW v%d AS TABLE v%d UNION ALL TABLE v%<d".formatted(level, level - 1));
    }
    assertThatThrownBy(() -> fixture.queryRows("TABLE v40"))
        .hasMessageContaining("relational operators");
  }

  @Test
  void renamesAViewThatAnotherReads() {
    fixture.queryRows("CREATE VIEW draft AS SELECT 5 AS id");
    fixture.queryRows("CREATE VIEW summary AS SELECT draft.id FROM draft");
    SqlFixture.assertErrorCode(
        fixture.session, "ALTER TABLE draft RENAME TO events", ErrorCode.DUPLICATE_TABLE);
    SqlFixture.assertErrorCode(
        fixture.session, "ALTER TABLE draft ADD COLUMN a TEXT", ErrorCode.WRONG_OBJECT_TYPE);

    fixture.queryRows("ALTER TABLE draft RENAME TO published");
    fixture.queryRows("CREATE VIEW draft AS SELECT 6 AS id");

    assertThat(fixture.queryRows("SELECT * FROM published, summary, draft"))
        .containsExactly("5|5|6");
  }

  @Test
  void readsVersionOneOfAViewRecord() {
    String column =
        "{\"fieldId\":10,\"name\":\"user_id\",\"type\":{\"kind\":\"BIGINT\",\"precision\":0,\"scale\":0}}";
    fixture.catalog.compareAndSetProperty(
        "view/ids",
        0,
        """
        {"formatVersion":1,"viewId":1,"name":"ids","queryText":"SELECT * FROM old","timeZone":"Z",
         "createdAtMillis":0,"columns":[%s],"dependencies":[
           {"name":"old","isView":false,"columns":[%<s],"id":%d,"usedFieldIds":[10]}]}"""
            .formatted(column, fixture.getDefinition("events").tableId()));

    assertThat(fixture.queryRows("SELECT sum(user_id) FROM ids")).containsExactly("10");
  }
}
