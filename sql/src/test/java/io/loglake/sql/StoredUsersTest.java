package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens a catalog backup of a cluster of 49c90383, whose CREATE USER gave access to every table. It
 * has the tables {@code orders}, {@code "east.items"} and {@code later}, which is newer than the
 * users, and the view {@code order_ids}. The expected relations are those that 49c90383 let each
 * user read.
 */
final class StoredUsersTest {
  private final SqlFixture fixture = new SqlFixture();

  StoredUsersTest() throws IOException {
    byte[] backup = Resources.toByteArray(Resources.getResource("users-49c90383.backup"));
    fixture.catalog.getState().loadImage(CatalogCodec.decode(backup, CatalogState.Image.class));
  }

  @ParameterizedTest
  @CsvSource({
    "plain, read_only, false, orders east.items order_ids later",
    "reader, read_only, false, orders east.items order_ids later",
    "loader, read_only, true, orders east.items order_ids later",
    "partner, restricted, false, order_ids",
    "revoked, restricted, false, east.items",
    "boss, admin, true, orders east.items order_ids later"
  })
  void keepsTheAccessOfAStoredUser(
      String userName, String role, boolean canInsert, String relationNames) {
    SqlSession session = fixture.service.openSession(userName, Map.of());
    List<String> expected = List.of(relationNames.split(" "));
    assertThat(listReadableNames(session)).isEqualTo(expected);

    // This stores the account in the current form.
    SqlFixture.queryRows(session, "ALTER USER %s PASSWORD 'another'".formatted(userName));

    assertThat(listReadableNames(session)).isEqualTo(expected);
    assertThat(
            fixture.queryRows(
                "SELECT role, has_table_privilege('%1$s', 'orders', 'INSERT') FROM system.users WHERE user_name = '%1$s'"
                    .formatted(userName)))
        .containsExactly(role + (canInsert ? "|t" : "|f"));
  }

  private static List<String> listReadableNames(SqlSession session) {
    return Stream.of("orders", "east.items", "order_ids", "later")
        .filter(name -> canRead(session, name))
        .toList();
  }

  private static boolean canRead(SqlSession session, String name) {
    try {
      SqlFixture.queryRows(session, "TABLE \"" + name + "\"");
      return true;
    } catch (LogLakeException failure) {
      assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.INSUFFICIENT_PRIVILEGE);
      return false;
    }
  }
}
