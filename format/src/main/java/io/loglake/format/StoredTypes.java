package io.loglake.format;

import com.google.common.collect.Lists;
import io.loglake.format.encoding.ByteSink;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads the physical types of a file's columns, which ALTER COLUMN may have widened since. */
final class StoredTypes {
  private StoredTypes() {}

  /**
   * Returns the type of each of {@code chunks}. It decodes only the first two fields of the Parquet
   * footer in {@code tail}, the version and the schema, because the row groups are much larger.
   */
  static List<Type> readTypes(byte[] tail, List<FileDirectory.Chunk> chunks) {
    // The footer is followed by its length and the magic number.
    int end = tail.length - 2 * Integer.BYTES;
    int length = (int) ByteSink.INTS.get(tail, end);
    List<SchemaElement> leaves = new ArrayList<>();
    try {
      var protocol =
          new TCompactProtocol(
              new TIOStreamTransport(new ByteArrayInputStream(tail, end - length, length)),
              length,
              length);
      protocol.readStructBegin();
      protocol.readFieldBegin();
      protocol.readI32();
      protocol.readFieldBegin();
      for (int remaining = protocol.readListBegin().size; remaining > 0; remaining--) {
        SchemaElement element = new SchemaElement();
        element.read(protocol);
        if (element.isSetType()) {
          leaves.add(element);
        }
      }
    } catch (TException exception) {
      throw new IllegalStateException("Invalid Parquet schema", exception);
    }
    if (!Lists.transform(leaves, SchemaElement::getField_id)
        .equals(Lists.transform(chunks, FileDirectory.Chunk::fieldId))) {
      throw new IllegalStateException("The field ids of the Parquet schema differ from the index");
    }
    return List.copyOf(Lists.transform(leaves, SchemaElement::getType));
  }
}
