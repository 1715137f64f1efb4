package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaReadTest {
  @ParameterizedTest
  @CsvSource({
    "SCAN, 131072, true, false",
    "BACKGROUND, 1048576, true, false",
    "SCAN, 131071, true, true",
    "SCAN, 131072, false, true",
    "LOOKUP, 1048576, true, true"
  })
  void bypassesRelaysOnlyInTheFirstCallOfALargeRead(
      ReadPriority priority, int sizeBytes, boolean isFirstCall, boolean allowsRelay) {
    var request = new ReadRequest("data/1.parquet", priority, List.of(new ByteRange(0, sizeBytes)));

    assertThat(ReplicaRead.selectMethod(request, isFirstCall).allowsRelay()).isEqualTo(allowsRelay);
  }
}
