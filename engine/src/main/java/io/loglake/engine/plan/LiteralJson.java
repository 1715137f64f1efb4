package io.loglake.engine.plan;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts boxed values to JSON strings, arrays and objects without losing type or precision. */
final class LiteralJson {
  private LiteralJson() {}

  static @Nullable Object encode(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case List<?> elements -> elements.stream().map(LiteralJson::encode).toList();
      case Interval interval -> IntervalText.format(interval);
      case Map<?, ?> entries -> entries;
      default -> value.toString();
    };
  }

  static @Nullable Object decode(@Nullable Object json, DataType type) {
    if (json == null) {
      return null;
    }
    return switch (type.kind()) {
      case VARCHAR, MAP -> json;
      case DOUBLE -> Double.valueOf((String) json);
      case NUMERIC -> new BigDecimal((String) json);
      case INTERVAL -> IntervalText.parse((String) json);
      case BINARY -> HexFormat.of().parseHex((String) json);
      case ARRAY ->
          ((List<?>) json)
              .stream()
                  .map(element -> decode(element, requireNonNull(type.elementType())))
                  .toList();
      default -> Long.valueOf((String) json);
    };
  }
}
