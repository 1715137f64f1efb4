package io.loglake.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private record Message(
      long id,
      @Nullable Integer count,
      double ratio,
      boolean isLast,
      Set<String> names,
      List<DataType> types,
      @Nullable ErrorCode errorCode,
      @Nullable Message next) {}

  private record Unsupported(Map<String, String> properties) {}

  @Test
  void decodesExtremeValuesNullsAndRepeatedTypes() {
    DataType array = DataType.createArray(DataType.createArray(DataType.JSONB));
    Message last =
        new Message(Long.MAX_VALUE, null, -0.0, true, Set.of(), List.of(array), null, null);
    Message first =
        new Message(
            Long.MIN_VALUE,
            Integer.MIN_VALUE,
            Double.NaN,
            false,
            Set.of("", "größe", Character.toString(0x1F600)),
            List.of(DataType.DATE, array, DataType.JSONB, array, DataType.DATE),
            ErrorCode.UNAVAILABLE,
            last);

    assertThat(RecordCodec.decode(RecordCodec.encode(first), Message.class)).isEqualTo(first);
  }

  @Test
  void rejectsUnsupportedComponentTypes() {
    assertThatThrownBy(() -> RecordCodec.encode(new Unsupported(Map.of())))
        .hasMessageContaining("type=java.util.Map");
  }

  @Test
  void rejectsOtherEncodings() {
    assertThatThrownBy(() -> RecordCodec.decode(Json.encode(true), Boolean.class))
        .hasMessageContaining("Unsupported record encoding");
  }
}
