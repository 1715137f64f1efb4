package io.loglake.cache.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestFileTest {
  @Test
  void discardsAManifestOfTheFirstBlockLayout(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("blocks.manifest");
    List<TableManifest> tables = List.of(new TableManifest(7, 0, List.of(), List.of()));
    new ManifestFile(path, 1 << 20).writeTables(tables);
    assertThat(new ManifestFile(path, 1 << 20).readTables()).isEqualTo(tables);

    Files.write(path, ByteBuffer.wrap(Files.readAllBytes(path)).putInt(0, 1).array());

    assertThat(new ManifestFile(path, 1 << 20).readTables()).isEmpty();
  }
}
