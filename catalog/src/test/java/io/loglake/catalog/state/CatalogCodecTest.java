package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.core.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  private record Image(String name, List<String> commits) {}

  /** The decoder skips the properties after {@code name}, so it allocates no large result. */
  private record Header(String name) {}

  @Test
  void encodesAndDecodesImageWithoutHoldingItsJson() {
    int jsonBytes = 128 << 20;
    var image = new Image("events", Collections.nCopies(jsonBytes >> 10, "x".repeat(1024)));
    CatalogCodec.decode(CatalogCodec.encodeWithChecksum(new Header("warm-up")), Header.class);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Header decoded = CatalogCodec.decode(CatalogCodec.encodeWithChecksum(image), Header.class);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(jsonBytes / 8);
    assertThat(decoded.name()).isEqualTo("events");
  }

  @Test
  void rejectsTruncatedFrameAndWrongChecksum() {
    // The JSON ends on either side of the end of the parser's buffer of 8,000 bytes.
    for (int nameLength = 7980; nameLength < 8000; nameLength++) {
      byte[] encoded = CatalogCodec.encodeWithChecksum(new Header("x".repeat(nameLength)));
      for (int length = 0; length < encoded.length; length++) {
        assertCorrupted(Arrays.copyOf(encoded, length));
      }
      encoded[encoded.length - 1] ^= 1;
      assertCorrupted(encoded);
    }
  }

  private static void assertCorrupted(byte[] bytes) {
    assertFailsWith(ErrorCode.DATA_CORRUPTED, () -> CatalogCodec.decode(bytes, Header.class));
  }
}
