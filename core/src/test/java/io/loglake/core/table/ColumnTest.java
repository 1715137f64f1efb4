package io.loglake.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import io.loglake.core.type.DataType;
import org.junit.jupiter.api.Test;

class ColumnTest {
  private static final String RELEASED_DEFINITION =
      """
      {"fieldId":%d,"name":"%s","type":{"kind":"TIMESTAMP","precision":0,"scale":0,"elementType":null},"nullable":false}""";

  @Test
  void keepsTheStoredFormOfATimestampColumn() {
    Column column = new Column(10, "ts", DataType.TIMESTAMP, false);
    byte[] definition = RELEASED_DEFINITION.formatted(10, "ts").getBytes(UTF_8);

    assertThat(Json.decode(definition, Column.class)).isEqualTo(column);
    assertThat(Json.encode(column)).isEqualTo(definition);
  }

  @Test
  void readsTheArrivalTimeOfAReleasedDefinitionAsAnInstant() {
    assertThat(
            Json.decode(
                RELEASED_DEFINITION.formatted(3, "_arrival_time").getBytes(UTF_8), Column.class))
        .isEqualTo(Column.ARRIVAL_TIME);
    assertThat(Column.ARRIVAL_TIME.type().withTimeZone()).isTrue();
  }
}
