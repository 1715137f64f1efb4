package io.loglake.scan.funnel;

import io.loglake.cache.block.Block;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds the {@link SpanIndex} blocks of many prefixes in one pass over a segment. The prefixes are
 * the nodes of a tree. A row updates the nodes whose last step it satisfies from their parents, so
 * the many prefixes that end in rare steps cost little.
 */
final class SpanIndexBuilder {
  static final int MAX_STEP_COUNT = Character.SIZE;

  /** The empty prefix, whose chain starts at the current row. */
  static final int ROOT = 0;

  private static final int RUNS_PER_CANCEL_CHECK = 1024;
  private static final long LOW_HALF = 0xffff_ffffL;

  private final SegmentReader reader;
  private final Runs runs;
  private final List<Selection> steps = new ArrayList<>();

  /** A parent precedes its children. */
  private final List<Node> nodes = new ArrayList<>();

  /**
   * By node, the latest chain in the current run, or a negative number. The high half is its start,
   * and the low half the complement of its end, so that of equal starts the first end is largest.
   */
  private long[] latestChains = new long[0];

  private long[] shortestSpans = new long[0];
  private int[] reachedNodes = new int[0];

  /** By the mask of a row's steps, the nodes to update, each with its parent in the high half. */
  private int[][] updatesByMask = new int[0][];

  private static final class Node {
    final int parent;
    final int step;
    final boolean isOutput;
    final BitSet parentEntries = new BitSet();
    final ByteArrayList spans = new ByteArrayList();
    final ByteArrayList ranks = new ByteArrayList();
    int entryCount;

    Node(int parent, int step, boolean isOutput) {
      this.parent = parent;
      this.step = step;
      this.isOutput = isOutput;
    }
  }

  SpanIndexBuilder(SegmentReader reader) {
    this.reader = reader;
    runs = reader.getRuns();
    nodes.add(new Node(ROOT, -1, false));
  }

  /** Returns the number of the new step, which {@code rows} of the whole segment satisfy. */
  int addStep(Selection rows) {
    steps.add(rows);
    return steps.size() - 1;
  }

  /** Returns the node of the prefix {@code parent} followed by {@code step}. */
  int addPrefix(int parent, int step, boolean isOutput) {
    nodes.add(new Node(parent, step, isOutput));
    return nodes.size() - 1;
  }

  /** Finds the entries of all prefixes. */
  void scanRows(QueryContext context) {
    latestChains = new long[nodes.size()];
    shortestSpans = new long[nodes.size()];
    reachedNodes = new int[nodes.size()];
    updatesByMask = new int[1 << steps.size()][];
    char[] masks = new char[runs.getRowCount()];
    for (int step = 0; step < steps.size(); step++) {
      context.checkCanceled();
      markRows(steps.get(step).createRowBitmap(reader), step, masks);
    }
    listUpdates(masks);
    TimeColumn times = reader.getTimes();
    int[] rows = new int[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (run % RUNS_PER_CANCEL_CHECK == 0) {
        context.checkCanceled();
      }
      int rowCount = listStepRows(masks, runs.getStart(run), runs.getStart(run + 1), rows);
      if (rowCount > 0 && runs.getMinTime(run) != Long.MIN_VALUE) {
        findChains(masks, times, rows, rowCount);
        addEntries(run);
      }
    }
  }

  Block createBlock(int prefix) {
    Node node = nodes.get(prefix);
    int parentEntryCount =
        node.parent == ROOT ? runs.getRunCount() : nodes.get(node.parent).entryCount;
    return Block.create(
        new long[] {SpanIndex.findMaxShortestSpan(node.spans)},
        MemorySegment.ofArray(
            Arrays.copyOf(node.parentEntries.toLongArray(), parentEntryCount / Long.SIZE + 2)),
        MemorySegment.ofArray(node.spans.toByteArray()),
        MemorySegment.ofArray(node.ranks.toByteArray()));
  }

  private static void markRows(long[] rows, int step, char[] masks) {
    for (int word = 0; word < rows.length; word++) {
      for (long bits = rows[word]; bits != 0; bits &= bits - 1) {
        masks[word << 6 | Long.numberOfTrailingZeros(bits)] |= (char) (1 << step);
      }
    }
  }

  private static int listStepRows(char[] masks, int from, int to, int[] target) {
    int count = 0;
    for (int row = from; row < to; row++) {
      target[count] = row;
      count += StepMasks.testLess(0, masks[row]);
    }
    return count;
  }

  private void findChains(char[] masks, TimeColumn times, int[] rows, int rowCount) {
    long[] latest = latestChains;
    long[] shortest = shortestSpans;
    Arrays.fill(latest, Long.MIN_VALUE);
    Arrays.fill(shortest, Long.MAX_VALUE);
    for (int index = 0; index < rowCount; index++) {
      long time = times.getOffset(rows[index]);
      latest[ROOT] = time << Integer.SIZE;
      int[] updates = updatesByMask[masks[rows[index]]];
      int position = 0;
      do {
        int node = (char) updates[position];
        long chain = (latest[updates[position] >>> Character.SIZE] | LOW_HALF) - time;
        latest[node] = Math.max(latest[node], chain);
        shortest[node] = Math.min(shortest[node], time - (chain >> Integer.SIZE));
      } while (++position != updates.length);
    }
  }

  private void listUpdates(char[] masks) {
    for (char mask : masks) {
      if (updatesByMask[mask] == null) {
        updatesByMask[mask] =
            IntStream.range(ROOT + 1, nodes.size())
                .filter(node -> (mask >>> nodes.get(node).step & 1) != 0)
                .map(node -> nodes.get(node).parent << Character.SIZE | node)
                .toArray();
      }
    }
  }

  private void addEntries(int run) {
    int count = 0;
    for (int node = ROOT + 1; node < latestChains.length; node++) {
      reachedNodes[count] = node;
      count += (int) (~latestChains[node] >>> 63);
    }
    nodes.get(ROOT).entryCount = run + 1;
    for (int index = 0; index < count; index++) {
      Node node = nodes.get(reachedNodes[index]);
      node.entryCount++;
      if (node.isOutput) {
        long chain = latestChains[reachedNodes[index]];
        long start = chain >>> Integer.SIZE;
        node.parentEntries.set(nodes.get(node.parent).entryCount - 1);
        node.spans.add(
            SpanIndex.encodeSpans(shortestSpans[reachedNodes[index]], (~chain & LOW_HALF) - start));
        node.ranks.add((byte) runs.findRank(runs.getMinTime(run) + start));
      }
    }
  }
}
