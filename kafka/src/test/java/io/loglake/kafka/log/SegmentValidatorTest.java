package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentValidatorTest {
  @Test
  void repairsABatchAfterAGapFromLogCompaction(@TempDir Path directory) throws IOException {
    byte[] intact =
        Utils.toArray(
            MemoryRecords.withRecords(5L, Compression.NONE, 0, new SimpleRecord(new byte[10]))
                .buffer());
    byte[] corrupt = intact.clone();
    corrupt[corrupt.length - 2] ^= 1;
    Path segment = Files.write(directory.resolve("%020d.log".formatted(0)), corrupt);

    assertThat(SegmentValidator.repairSegment(segment, _ -> List.of(ByteBuffer.wrap(intact))))
        .isEmpty();

    assertThat(segment).hasBinaryContent(intact);
  }
}
