package io.loglake.cache.stored;

import io.loglake.cache.stored.SectionIndex.SliceStream;
import io.loglake.core.storage.ByteRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The bytes of some slices of some streams of a section. */
final class FetchedSlices {
  /**
   * A larger array would be humongous for the collector, and leave the CPU cache before its use.
   */
  private static final int MAX_RANGE_BYTES = 256 << 10;

  private final NavigableMap<Integer, byte[]> contentByOffset = new TreeMap<>();
  private long sizeBytes;

  FetchedSlices(
      Map<SliceStream, int[]> slicesByStream, Function<List<ByteRange>, List<byte[]>> reader) {
    List<ByteRange> ranges = new ArrayList<>();
    slicesByStream.forEach((stream, slices) -> addRanges(stream.offsets(), slices, ranges));
    ranges.sort(Comparator.comparingLong(ByteRange::offset));
    List<byte[]> contents = ranges.isEmpty() ? List.of() : reader.apply(ranges);
    for (int index = 0; index < ranges.size(); index++) {
      contentByOffset.put((int) ranges.get(index).offset(), contents.get(index));
      sizeBytes += ranges.get(index).length();
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Positions {@code input} at a slice that was fetched, and returns it. */
  SliceInput openSlice(SliceStream stream, int slice, SliceInput input) {
    int offset = stream.offsets()[slice];
    Map.Entry<Integer, byte[]> range = contentByOffset.floorEntry(offset);
    input.openSlice(
        range.getValue(), offset - range.getKey(), stream.offsets()[slice + 1] - offset);
    return input;
  }

  private static void addRanges(int[] offsets, int[] slices, List<ByteRange> ranges) {
    for (int first = 0, last; first < slices.length; first = last + 1) {
      int start = offsets[slices[first]];
      last = first;
      while (last + 1 < slices.length
          && slices[last + 1] == slices[last] + 1
          && offsets[slices[last] + 2] - start <= MAX_RANGE_BYTES) {
        last++;
      }
      ranges.add(new ByteRange(start, offsets[slices[last] + 1] - start));
    }
  }
}
