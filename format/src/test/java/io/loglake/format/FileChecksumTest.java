package io.loglake.format;

import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.core.Json;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FileChecksumTest {
  private final RandomTable table = new RandomTable(RandomTable.FIRST_CLUSTERED_SEED, 20_000);

  @Test
  void coversTheIndexesAndTheFooterOfACopy() {
    EncodedFile source = DataFileWriter.writeFile(table.schema, 1, "source", table.batches);
    EncodedFile copy =
        new IndexRebuilder(source)
            .tryCopyFile(table.schema, 2, SegmentSection.Encoder.NONE, () -> "copy");

    assertThat(hasMismatch(source)).isFalse();
    assertThat(hasMismatch(copy)).isFalse();
    assertThat(hasMismatch(flipBit(copy, copy.file().footerBytes() + 1))).isTrue();
    assertThat(hasMismatch(flipBit(copy, 10))).isTrue();
  }

  @Test
  void copiesNoFileWithACorruptFooter() {
    EncodedFile source = DataFileWriter.writeFile(table.schema, 1, "source", table.batches);

    assertThat(
            new IndexRebuilder(flipBit(source, 1))
                .tryCopyFile(table.schema, 2, SegmentSection.Encoder.NONE, () -> "copy"))
        .isNull();
  }

  @Test
  void acceptsAFileWithoutAChecksum() throws IOException {
    assertThat(hasMismatch(readVersion1Fixture())).isFalse();
  }

  @Test
  @ExpectedFailure(value = "N671", message = "[corrupt footer without a checksum]")
  void findsACorruptFooterInAFileWithoutAChecksum() throws IOException {
    assertThat(hasMismatch(flipBit(readVersion1Fixture(), 10)))
        .as("corrupt footer without a checksum")
        .isTrue();
  }

  private static EncodedFile readVersion1Fixture() throws IOException {
    return new EncodedFile(
        Json.decode(Resources.toByteArray(Resources.getResource("version-1.json")), DataFile.class),
        Resources.toByteArray(Resources.getResource("version-1.parquet")));
  }

  private static EncodedFile flipBit(EncodedFile encoded, int offsetFromEnd) {
    byte[] content = encoded.content().clone();
    content[content.length - offsetFromEnd] ^= 1;
    return new EncodedFile(encoded.file(), content);
  }

  private static boolean hasMismatch(EncodedFile encoded) {
    ObjectStore store = new MemoryObjectStore();
    await(store.writeObject(encoded.file().path(), encoded.content()));
    return FileChecksum.hasMismatch(store, encoded.file());
  }
}
