package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFileTest {
  private static final Path FIXTURE = Path.of("src/test/resources/replica-v1/object");

  @Test
  void readsVersion1Fixture() throws IOException {
    try (ReplicaFile replica = new ReplicaFile(FIXTURE)) {
      ByteBuffer output = ByteBuffer.allocate(4);
      replica.readRange(2, 4, output);
      assertThat(replica.getSizeBytes()).isEqualTo(9);
      assertThat(output.array()).asString(StandardCharsets.UTF_8).isEqualTo("3456");
    }
  }

  @Test
  void rejectsUnknownVersion(@TempDir Path directory) throws IOException {
    Path dataFile = Files.copy(FIXTURE, directory.resolve("object"));
    ByteBuffer checksums =
        ByteBuffer.wrap(Files.readAllBytes(ReplicaFile.getChecksumFile(FIXTURE))).putInt(4, 2);
    Files.write(
        ReplicaFile.getChecksumFile(dataFile),
        checksums.putInt(16, BlobProtocol.computeChecksum(checksums.slice(0, 16))).array());
    assertThatThrownBy(() -> new ReplicaFile(dataFile)).hasMessageContaining("version=2");
  }
}
