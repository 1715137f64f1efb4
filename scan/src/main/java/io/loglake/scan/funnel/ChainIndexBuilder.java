package io.loglake.scan.funnel;

import static io.loglake.scan.funnel.ChainIndex.CLASS_BITS;
import static io.loglake.scan.funnel.ChainIndex.NO_CHAIN;
import static io.loglake.scan.funnel.ChainIndex.RUN_BITS;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeArray;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.IndexBuilds;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Builds a {@link ChainIndex} in one pass over the events of each key. */
final class ChainIndexBuilder {
  /** A shard with few rows a key gets only as many nodes as this allows. */
  private static final int MAX_LATEST_CHAINS_PER_ROW = 2;

  /** With fewer rows, a key takes more memory in the index than a scan reads without it. */
  private static final int MIN_ROWS_PER_KEY = 8;

  /** Bounds the heap that sorts the events of one key. */
  private static final int MAX_KEY_ROWS = 1 << 20;

  private static final int PREFETCHED_KEY_COUNT = 16;
  private static final int MINUTE_MILLIS = 60_000;

  /** By duration in minutes, rounded up. All {@link SpanLimits} of an index are whole minutes. */
  private static final int[] CLASS_BY_MINUTES =
      IntStream.range(0, ChainIndex.MAX_MILLIS / MINUTE_MILLIS + 2)
          .map(minutes -> SpanLimits.findClass((long) minutes * MINUTE_MILLIS))
          .toArray();

  private final List<CodedRows> segments;
  private final PrefixTree tree;
  private final ReadContext context;
  private final MemoryAccount memory;
  private final long baseMillis;
  private final KeyEvents events;

  private long rowCount;
  private long firstCompleteMillis = Long.MIN_VALUE;
  private int keyCount;
  private int nodeCount;

  /** The sections of {@link ChainIndex}. */
  private int[] keyByOrdinal = new int[0];

  private int[] ordinals = new int[0];
  private int[] lastOffsets = new int[0];
  private int[] firstRuns = new int[0];
  private int[] keyRuns = new int[0];

  /** By code, the nodes that end in it, each with its parent in the high half. */
  private int[][] updatesByCode = new int[0][];

  /** For the current key, by node: the latest start, and a bit for each class that it has had. */
  private final int[] starts = new int[PrefixTree.ROOT + 1];

  private final int[] classMasks = new int[PrefixTree.MAX_NODE_COUNT];

  /** At {@code node << CLASS_BITS | class}, the latest start of that class. */
  private final int[] classStarts = new int[PrefixTree.MAX_NODE_COUNT << CLASS_BITS];

  private final int[] earlierCounts = new int[PrefixTree.MAX_NODE_COUNT + 1];
  private int earlierCount;

  private ChainIndexBuilder(
      List<CodedRows> segments, PrefixTree tree, ReadContext context, MemoryAccount memory) {
    this.context = context;
    this.segments = segments;
    this.tree = tree;
    this.memory = memory;
    baseMillis =
        segments.stream().mapToLong(rows -> rows.runs().getTimes().maxMillis()).max().orElseThrow()
            - (ChainIndex.MAX_MILLIS - 1);
    events = new KeyEvents(baseMillis, LaneIndex.MAX_CODE_BITS, memory);
  }

  /** Returns a block without nodes if the segments do not suit the index. */
  static Block buildBlock(SegmentReader first, ChainIndex.Type type) {
    List<SegmentReader> readers = new ArrayList<>();
    try (MemoryAccount memory = IndexBuilds.openMemory(first)) {
      List<CodedRows> segments = new ArrayList<>();
      long[] runOrdinals = new long[type.segments().size()];
      for (Segment segment : type.segments()) {
        SegmentReader reader = new SegmentReader(segment, List.of(), first.getContext(), _ -> {});
        readers.add(reader);
        CodedRows rows = CodedRows.tryOpen(reader, type.fieldId());
        if (rows == null
            || rows.getCodeBits() > LaneIndex.MAX_CODE_BITS
            || rows.runs().getRunCount() >= 1 << RUN_BITS
            || rows.runs().getTimes().maxMillis() < Long.MIN_VALUE / 2) {
          return createEmptyBlock();
        }
        runOrdinals[segments.size()] = first.getKeyOrdinals().getRunOrdinals(reader);
        segments.add(rows);
      }
      ChainIndexBuilder builder =
          new ChainIndexBuilder(segments, type.tree(), first.getContext(), memory);
      return builder.tryListRuns(runOrdinals, first.getKeyOrdinals().getLimit())
          ? builder.createBlock()
          : createEmptyBlock();
    } finally {
      readers.forEach(SegmentReader::close);
    }
  }

  private static Block createEmptyBlock() {
    return Block.allocate(new long[5], 0, 0, 0);
  }

  /** Numbers the keys and lists the runs of each, unless keys have too many or too few rows. */
  private boolean tryListRuns(long[] runOrdinals, int ordinalLimit) {
    memory.reserve(32L * ordinalLimit);
    int[] runCounts = new int[ordinalLimit];
    int[] rowCounts = new int[ordinalLimit];
    int[] offsetByOrdinal = new int[ordinalLimit];
    for (int segment = 0; segment < segments.size(); segment++) {
      Runs runs = segments.get(segment).runs();
      rowCount += runs.getRowCount();
      for (int run = 0; run < runs.getRunCount(); run++) {
        if (runs.getMinTime(run) < baseMillis) {
          firstCompleteMillis = baseMillis;
        }
        if (runs.getMaxTime(run) >= baseMillis) {
          int ordinal = NativeMemory.getInt(runOrdinals[segment], run);
          runCounts[ordinal]++;
          rowCounts[ordinal] += runs.getLength(run);
          offsetByOrdinal[ordinal] =
              Math.max(offsetByOrdinal[ordinal], (int) (runs.getMaxTime(run) - baseMillis));
          if (rowCounts[ordinal] > MAX_KEY_ROWS) {
            return false;
          }
        }
      }
    }
    if (rowCount < MIN_ROWS_PER_KEY * Arrays.stream(runCounts).filter(count -> count > 0).count()) {
      return false;
    }
    numberKeys(runCounts, offsetByOrdinal);
    keyRuns = memory.grow(keyRuns, firstRuns[keyCount]);
    for (int segment = 0; segment < segments.size(); segment++) {
      Runs runs = segments.get(segment).runs();
      for (int run = 0; run < runs.getRunCount(); run++) {
        if (runs.getMaxTime(run) >= baseMillis) {
          int ordinal = NativeMemory.getInt(runOrdinals[segment], run);
          keyRuns[firstRuns[keyByOrdinal[ordinal]] + --runCounts[ordinal]] =
              segment << RUN_BITS | run;
        }
      }
    }
    return true;
  }

  private void numberKeys(int[] runCounts, int[] offsetByOrdinal) {
    long[] order =
        IntStream.range(0, runCounts.length)
            .filter(ordinal -> runCounts[ordinal] > 0)
            .mapToLong(ordinal -> (long) -offsetByOrdinal[ordinal] << Integer.SIZE | ordinal)
            .sorted()
            .toArray();
    keyCount = order.length;
    // The last element stands for all later ordinals.
    keyByOrdinal = new int[runCounts.length + 1];
    Arrays.fill(keyByOrdinal, keyCount);
    ordinals = new int[keyCount];
    lastOffsets = new int[keyCount];
    firstRuns = new int[keyCount + 1];
    for (int key = 0; key < keyCount; key++) {
      int ordinal = (int) order[key];
      keyByOrdinal[ordinal] = key;
      ordinals[key] = ordinal;
      lastOffsets[key] = offsetByOrdinal[ordinal];
      firstRuns[key + 1] = Math.addExact(firstRuns[key], runCounts[ordinal]);
    }
  }

  private Block createBlock() {
    nodeCount = Math.clamp(MAX_LATEST_CHAINS_PER_ROW * rowCount / keyCount, 0, tree.getNodeCount());
    updatesByCode = new int[1 << LaneIndex.MAX_CODE_BITS][0];
    for (int node = 0; node < nodeCount; node++) {
      int code = tree.getCode(node);
      if (code > 0 && code < updatesByCode.length) {
        updatesByCode[code] = Arrays.copyOf(updatesByCode[code], updatesByCode[code].length + 1);
        updatesByCode[code][updatesByCode[code].length - 1] =
            tree.getParent(node) << Character.SIZE | node;
      }
    }
    try (NativeArray latestChains = new NativeArray();
        NativeArray earlierChains = new NativeArray()) {
      latestChains.resize((long) Integer.BYTES * keyCount * nodeCount);
      Prefetcher prefetcher = new Prefetcher();
      for (int key = 0; key < keyCount; key++) {
        if (key % PREFETCHED_KEY_COUNT == 0) {
          context.checkCanceled();
          prefetchRuns(key, Math.min(keyCount, key + PREFETCHED_KEY_COUNT), prefetcher);
        }
        readEvents(key);
        findChains();
        writeChains(key, latestChains.getAddress(), earlierChains);
      }
      return copySections(latestChains, earlierChains.getAddress());
    }
  }

  private void prefetchRuns(int firstKey, int endKey, Prefetcher prefetcher) {
    for (int index = firstRuns[firstKey]; index < firstRuns[endKey]; index++) {
      getRows(keyRuns[index]).runs().prefetchRun(getRun(keyRuns[index]), prefetcher);
    }
    prefetcher.loadLines();
    for (int index = firstRuns[firstKey]; index < firstRuns[endKey]; index++) {
      getRows(keyRuns[index]).prefetchRows(getRun(keyRuns[index]), prefetcher);
    }
    prefetcher.loadLines();
  }

  /** Also sorts the runs of {@code key}. */
  private void readEvents(int key) {
    IntArrays.quickSort(
        keyRuns,
        firstRuns[key],
        firstRuns[key + 1],
        (left, right) -> Long.compare(getMaxTime(right), getMaxTime(left)));
    events.count = 0;
    for (int index = firstRuns[key + 1] - 1; index >= firstRuns[key]; index--) {
      events.addRun(getRows(keyRuns[index]), getRun(keyRuns[index]));
    }
    events.sortEvents();
  }

  private void findChains() {
    Arrays.fill(starts, NO_CHAIN);
    Arrays.fill(classMasks, 0);
    for (int first = 0, end; first < events.count; first = end) {
      end = events.findTieEnd(first, events.count);
      // Events of one time may be chained in any order, and each round adds at least one step.
      for (int round = end == first + 1 ? 1 : LaneMatcher.MAX_STEP_COUNT; round > 0; round--) {
        for (int event = first; event < end; event++) {
          applyEvent(events.events[event]);
        }
      }
    }
  }

  private void applyEvent(long event) {
    int time = (int) (event >>> LaneIndex.MAX_CODE_BITS);
    starts[PrefixTree.ROOT] = time;
    for (int update : updatesByCode[(int) event & updatesByCode.length - 1]) {
      int node = (char) update;
      int start = starts[update >>> Character.SIZE];
      int spanClass = CLASS_BY_MINUTES[(time - start + MINUTE_MILLIS - 1) / MINUTE_MILLIS];
      starts[node] = start;
      classStarts[node << CLASS_BITS | spanClass] = start;
      classMasks[node] |= (~start >>> 31) << spanClass;
    }
  }

  /** Appends the earlier chains as triples of a node, the key and a chain. */
  private void writeChains(int key, long latestChains, NativeArray earlierChains) {
    earlierChains.ensureCapacity(3L * Integer.BYTES * (earlierCount + (long) classStarts.length));
    long triples = earlierChains.getAddress();
    for (int node = 0; node < nodeCount; node++) {
      int chain = NO_CHAIN;
      for (int mask = classMasks[node]; mask != 0; mask &= mask - 1) {
        int spanClass = Integer.numberOfTrailingZeros(mask);
        int start = classStarts[node << CLASS_BITS | spanClass];
        if (start > chain >> CLASS_BITS) {
          if (chain != NO_CHAIN) {
            NativeMemory.setInt(triples, 3L * earlierCount, node);
            NativeMemory.setInt(triples, 3L * earlierCount + 1, key);
            NativeMemory.setInt(triples, 3L * earlierCount + 2, chain);
            earlierCount = Math.incrementExact(earlierCount);
            earlierCounts[node + 1]++;
          }
          chain = start << CLASS_BITS | spanClass;
        }
      }
      NativeMemory.setInt(latestChains, (long) node * keyCount + key, chain);
    }
  }

  private Block copySections(NativeArray latestChains, long triples) {
    Arrays.parallelPrefix(earlierCounts, Integer::sum);
    MemorySegment[] sections = {
      MemorySegment.ofArray(keyByOrdinal),
      MemorySegment.ofArray(ordinals),
      MemorySegment.ofArray(lastOffsets),
      MemorySegment.ofArray(firstRuns),
      MemorySegment.ofArray(keyRuns),
      latestChains.asSegment(),
      MemorySegment.ofArray(earlierCounts)
    };
    long[] sizes = new long[sections.length + 1];
    Arrays.setAll(
        sizes,
        index ->
            index < sections.length
                ? sections[index].byteSize()
                : (long) Long.BYTES * earlierCount);
    Block block =
        Block.allocate(
            new long[] {
              baseMillis, firstCompleteMillis, keyCount, nodeCount, keyByOrdinal.length - 1
            },
            sizes);
    for (int index = 0; index < sections.length; index++) {
      block.getWritableSection(index).copyFrom(sections[index]);
    }
    long pairs = block.getSection(sections.length);
    for (long index = 0; index < earlierCount; index++) {
      int target = earlierCounts[NativeMemory.getInt(triples, 3 * index)]++;
      NativeMemory.setInt(pairs, 2L * target, NativeMemory.getInt(triples, 3 * index + 1));
      NativeMemory.setInt(pairs, 2L * target + 1, NativeMemory.getInt(triples, 3 * index + 2));
    }
    return block;
  }

  private long getMaxTime(int keyRun) {
    return getRows(keyRun).runs().getMaxTime(getRun(keyRun));
  }

  private CodedRows getRows(int keyRun) {
    return segments.get(keyRun >>> RUN_BITS);
  }

  static int getRun(int keyRun) {
    return keyRun & (1 << RUN_BITS) - 1;
  }
}
