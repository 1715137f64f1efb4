package io.loglake.ingest.protobuf;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.loglake.ingest.json.ByteCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * A stack with a frame for each message that is being read, and in it a slot for each field. It
 * applies Protobuf's rules for fields that occur in any order and more than once.
 *
 * <p>A value is the bits of a number, or a byte range with its start in the high half and its
 * length in the low half. The slot of a {@link MessageField#isMerged} field refers to a list of
 * occurrences, each a byte range. Zero is the default value and the empty list.
 */
final class FieldSlots {
  private static final int RETAINED_CAPACITY = 1024;

  private final ByteCursor input = new ByteCursor();
  private long[] values = new long[RETAINED_CAPACITY];
  private boolean[] isSet = new boolean[RETAINED_CAPACITY];
  private int slotCount;

  /** By occurrence minus one. */
  private final LongArrayList ranges = new LongArrayList();

  private final IntArrayList nextOccurrences = new IntArrayList();

  static long createRange(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  static int getStart(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  static int getEnd(long range) {
    return getStart(range) + getLength(range);
  }

  static int getLength(long range) {
    return (int) range;
  }

  static long readValue(ByteCursor input, int wireType) throws IOException {
    if (wireType == WireFormat.WIRETYPE_VARINT) {
      return input.readVarint();
    }
    if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      long length = input.readShortVarint();
      return createRange(input.skipBytes(length), (int) length);
    }
    return wireType == WireFormat.WIRETYPE_FIXED64 ? input.readFixed64() : input.readFixed32();
  }

  /** Empties the stack, and frees the memory that a large record needed. */
  void clear() {
    slotCount = 0;
    if (values.length > RETAINED_CAPACITY) {
      values = new long[RETAINED_CAPACITY];
      isSet = new boolean[RETAINED_CAPACITY];
    }
    ranges.clear();
    ranges.trim(RETAINED_CAPACITY);
    nextOccurrences.clear();
    nextOccurrences.trim(RETAINED_CAPACITY);
  }

  /** Returns the first slot of a new frame in which no field is set. */
  int pushFrame(MessageType type) {
    int frame = slotCount;
    slotCount += type.slotCount;
    if (slotCount > values.length) {
      values = Arrays.copyOf(values, 2 * slotCount);
      isSet = Arrays.copyOf(isSet, 2 * slotCount);
    }
    Arrays.fill(isSet, frame, slotCount, false);
    return frame;
  }

  void popFrame(int frame) {
    slotCount = frame;
  }

  boolean isSet(int slot) {
    return isSet[slot];
  }

  long getValue(int slot) {
    return isSet[slot] ? values[slot] : 0;
  }

  /** Returns the first occurrence of the list {@code value}, or 0. */
  static int getFirstOccurrence(long value) {
    return (int) (value >>> Integer.SIZE);
  }

  int getNextOccurrence(int occurrence) {
    return nextOccurrences.getInt(occurrence - 1);
  }

  long getRange(int occurrence) {
    return ranges.getLong(occurrence - 1);
  }

  /** Merges the encoded message in {@code range} into {@code frame}. */
  void scanFields(MessageType type, int frame, byte[] bytes, long range) throws IOException {
    int end = getEnd(range);
    input.reset(bytes, getStart(range), end);
    while (input.hasRemaining()) {
      int tagStart = input.getPosition();
      int tag = (int) input.readShortVarint();
      int index = type.findField(WireFormat.getTagFieldNumber(tag));
      if (index < 0) {
        skipField(bytes, tagStart, end);
        continue;
      }
      MessageField field = type.fields[index];
      int wireType = WireFormat.getTagWireType(tag);
      if (!field.acceptsWireType(wireType)) {
        throw createWireTypeError(field, wireType);
      }
      int valueStart = input.getPosition();
      boolean isGroup = wireType == WireFormat.WIRETYPE_START_GROUP;
      long value = isGroup ? readGroup(bytes, tagStart, end) : readValue(input, wireType);
      int slot = frame + index;
      if (field.oneofIndex >= 0) {
        selectOneofMember(frame + type.fields.length + field.oneofIndex, slot);
      }
      if (field.isMerged) {
        boolean isRange = isGroup || wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
        // An unpacked number is a packed range of one element.
        value =
            appendOccurrence(
                getValue(slot),
                isRange ? value : createRange(valueStart, input.getPosition() - valueStart));
      }
      values[slot] = value;
      isSet[slot] = true;
    }
  }

  /** Returns the range between the tag that was just read and the end tag, which is as long. */
  private long readGroup(byte[] bytes, int tagStart, int end) throws IOException {
    int start = input.getPosition();
    skipField(bytes, tagStart, end);
    int length = input.getPosition() - (start - tagStart) - start;
    if (length < 0) {
      throw new IOException("the start and end tags of a group have different lengths");
    }
    return createRange(start, length);
  }

  private void skipField(byte[] bytes, int tagStart, int end) throws IOException {
    CodedInputStream stream = CodedInputStream.newInstance(bytes, tagStart, end - tagStart);
    if (!stream.skipField(stream.readTag())) {
      throw new IOException("an end-group tag has no start");
    }
    input.reset(bytes, tagStart + stream.getTotalBytesRead(), end);
  }

  private static IOException createWireTypeError(MessageField field, int wireType) {
    return new IOException(
        "field=%s, wireType=%d, expectedWireType=%d"
            .formatted(field.descriptor.getFullName(), wireType, field.wireType));
  }

  private void selectOneofMember(int oneofSlot, int memberSlot) {
    if (isSet[oneofSlot] && values[oneofSlot] != memberSlot) {
      isSet[(int) values[oneofSlot]] = false;
    }
    values[oneofSlot] = memberSlot;
    isSet[oneofSlot] = true;
  }

  /** A list has its first occurrence in the high half and its last in the low half. */
  private long appendOccurrence(long list, long range) {
    ranges.add(range);
    nextOccurrences.add(0);
    int occurrence = ranges.size();
    if (list != 0) {
      nextOccurrences.set((int) list - 1, occurrence);
    }
    return (long) (list == 0 ? occurrence : getFirstOccurrence(list)) << Integer.SIZE | occurrence;
  }
}
