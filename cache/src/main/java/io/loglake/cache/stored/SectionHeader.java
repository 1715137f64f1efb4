package io.loglake.cache.stored;

import io.loglake.core.storage.ByteRange;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.List;

/**
 * The part of a section that is in its file's directory. With the file's pages, it is enough to
 * write the section again.
 *
 * @param clusterFieldId 0 if no column divides the rows of a key
 * @param orderChecksum the CRC-32C of the streams of the runs and of the positions
 * @param index the location of the {@link SectionIndex} in the section
 */
record SectionHeader(
    int clusterFieldId,
    boolean splitsAtPauses,
    int orderChecksum,
    List<StoredField> fields,
    ByteRange index) {

  static SectionHeader read(byte[] bytes) {
    ByteSource source = new ByteSource(bytes);
    return new SectionHeader(
        source.readVarInt(),
        source.readByte() != 0,
        source.readInt(),
        source.readList(StoredField::read),
        new ByteRange(source.readVarLong(), source.readVarInt()));
  }

  byte[] toBytes() {
    ByteSink sink = new ByteSink();
    sink.writeVarLong(clusterFieldId);
    sink.write(splitsAtPauses ? 1 : 0);
    sink.writeInt(orderChecksum);
    sink.writeList(fields, field -> field.write(sink));
    sink.writeVarLong(index.offset());
    sink.writeVarLong(index.length());
    return sink.toByteArray();
  }
}
