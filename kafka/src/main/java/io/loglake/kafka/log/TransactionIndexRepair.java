package io.loglake.kafka.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a flipped bit in the version of a transaction index entry, at which Kafka fails every
 * read and every start. The only version is 0.
 */
public final class TransactionIndexRepair {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionIndexRepair.class);
  private static final int ENTRY_BYTES = Short.BYTES + 4 * Long.BYTES;

  private TransactionIndexRepair() {}

  /** Kafka may append to the indexes concurrently, but must not truncate them. */
  public static void repairVersions(Path partitionDirectory) throws IOException {
    for (Path file : SegmentFiles.listFiles(partitionDirectory, "\\d+\\.txnindex")) {
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        ByteBuffer entries = ByteBuffer.allocate(Math.toIntExact(channel.size()));
        Utils.readFully(channel, entries, 0);
        for (int position = 0;
            position + ENTRY_BYTES <= entries.position();
            position += ENTRY_BYTES) {
          if (Integer.bitCount(Short.toUnsignedInt(entries.getShort(position))) == 1) {
            LOG.warn("Restoring the version of the entry at byte {} of {}", position, file);
            Utils.writeFully(channel.position(position), ByteBuffer.allocate(Short.BYTES));
          }
        }
      }
    }
  }
}
