package io.loglake.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.value.ValueText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextColumnTest {
  private final Random random = new Random(1);

  @Test
  void writesDecimalsAsValueTextDoes() {
    for (int scale = 0; scale <= DataType.MAX_DECIMAL_PRECISION; scale++) {
      for (int shift = 4; shift < Long.SIZE; shift++) {
        assertSameText(
            random.nextLong() >> shift,
            DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, scale));
      }
    }
  }

  @Test
  void writesMapsAsValueTextDoes() {
    List<String> texts = Arrays.asList("", "b", "a", "é😀", "/\u007f", "\"", "\\", "\n", null);
    for (int iteration = 0; iteration < 2000; iteration++) {
      Map<String, String> entries = new LinkedHashMap<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        entries.put(
            texts.get(random.nextInt(texts.size() - 1)), texts.get(random.nextInt(texts.size())));
      }
      assertSameText(entries, DataType.MAP);
    }
  }

  private static void assertSameText(Object value, DataType type) {
    ByteBuf output = Unpooled.buffer(1).writeByte('>');
    output.writerIndex(
        new TextColumn(Vectors.createVector(type, List.of(value)), type, ZoneOffset.UTC)
            .writeValue(0, output, 1));
    assertThat(output.writableBytes()).isPositive();
    assertThat(output.toString(StandardCharsets.UTF_8))
        .isEqualTo(">" + ValueText.format(value, type));
  }
}
