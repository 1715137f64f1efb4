package io.loglake.cache.block;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** A file of the disk tier, with its CRC-32C and the shape of the block in it. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredBlock(String fileName, long checksum, long[] header, long[] sectionOffsets) {
  @JsonIgnore
  public long getSizeBytes() {
    return sectionOffsets[sectionOffsets.length - 1];
  }
}
