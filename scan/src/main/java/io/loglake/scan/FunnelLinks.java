package io.loglake.scan;

import io.loglake.cache.column.Runs;
import java.util.Arrays;

/**
 * Compares the time ranges of the runs of each slot. That proves some chains to the next level, and
 * for the other slots selects the runs whose rows may form one. Reused between shards.
 */
final class FunnelLinks {
  /** The runs of a slot with more links are all selected, without comparing each pair. */
  private static final int MAX_COMPARED_LINKS = Long.SIZE;

  private static final int WORDS_PER_LINK = 4;

  /** The slots whose rows must be searched. */
  int[] searchedSlots = new int[0];

  int searchedCount;

  private final FunnelRecords records;

  /** Per slot: its first position, the bits of its selected ones, and 1 if it is proven. */
  private int[] slotStarts = new int[0];

  private long[] slotSelections = new long[0];
  private int[] slotProofs = new int[0];

  /** Per link: its position in the order of slots, and then 1 if it is selected. */
  private int[] positions = new int[0];

  /**
   * Per position: the run's first and last time; its steps up to the slot's next one; and its last
   * time if it reaches the slot's level, or else a time after every valid one.
   */
  private long[] words = new long[0];

  /** The links with their slot's next step. A chain to the next level ends in one of them. */
  private int[] lastLinks = new int[0];

  /** Per position, 1 if the run has ties, which lets it form a chain on its own. */
  private int[] tieCounts = new int[0];

  private int lastCount;

  FunnelLinks(FunnelRecords records) {
    this.records = records;
  }

  void compareLinks(
      FunnelQuery query,
      int[] linkRecords,
      int[] linkSlots,
      int linkCount,
      int[] slotLevels,
      int slotCount) {
    ensureCapacity(slotCount, linkCount);
    sortLinks(linkSlots, linkCount, slotCount);
    lastCount = 0;
    for (int segment = 0, from = 0, to; from < linkCount; segment++, from = to) {
      to = records.findSegmentEnd(linkRecords, from, linkCount, segment);
      Runs runs = records.segments.get(segment).getRuns();
      readTimes(runs, linkRecords, from, to);
    }
    readSteps(linkRecords, linkSlots, linkCount, slotLevels);
    Arrays.fill(slotSelections, 0, slotCount, 0);
    Arrays.fill(slotProofs, 0, slotCount, 0);
    for (int index = 0; index < lastCount; index++) {
      int link = lastLinks[index];
      int slot = linkSlots[link];
      compareWithLast(query, slot, slotLevels[slot], positions[link], linkRecords[link]);
    }
    searchedCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      long selection = slotSelections[slot] & (slotProofs[slot] - 1);
      slotSelections[slot] = selection;
      searchedSlots[searchedCount] = slot;
      searchedCount += (int) ((selection | -selection) >>> 63);
    }
    for (int link = 0; link < linkCount; link++) {
      int slot = linkSlots[link];
      int position = positions[link];
      positions[link] =
          (int)
              (slotSelections[slot] >>> (position - slotStarts[slot])
                  & -words[WORDS_PER_LINK * position + 2] >>> 63);
    }
  }

  /** Returns 1 or 0. */
  int isSelected(int link) {
    return positions[link];
  }

  /** Returns 1 or 0. */
  int hasChain(int slot) {
    return slotProofs[slot];
  }

  private void sortLinks(int[] linkSlots, int linkCount, int slotCount) {
    int[] ends = slotStarts;
    Arrays.fill(ends, 0, slotCount + 1, 0);
    for (int link = 0; link < linkCount; link++) {
      positions[link] = ends[linkSlots[link] + 1]++;
    }
    for (int slot = 0; slot < slotCount; slot++) {
      ends[slot + 1] += ends[slot];
    }
    for (int link = 0; link < linkCount; link++) {
      positions[link] += ends[linkSlots[link]];
    }
  }

  private void readTimes(Runs runs, int[] linkRecords, int from, int to) {
    int[] recordRuns = records.runs;
    for (int link = from; link < to; link++) {
      int run = recordRuns[linkRecords[link]];
      int start = WORDS_PER_LINK * positions[link];
      long minTime = Math.max(runs.getMinTime(run), FunnelQuery.NULL_TIME);
      words[start] = minTime;
      words[start + 1] = minTime + runs.getSpan(run);
      tieCounts[positions[link]] = runs.hasTies(run) ? 1 : 0;
    }
  }

  private void readSteps(int[] linkRecords, int[] linkSlots, int linkCount, int[] slotLevels) {
    int count = 0;
    for (int link = 0; link < linkCount; link++) {
      int record = linkRecords[link];
      int level = slotLevels[linkSlots[link]];
      int start = WORDS_PER_LINK * positions[link];
      int steps = records.steps[record] & ((2 << level) - 1);
      words[start + 2] = steps;
      words[start + 3] =
          words[start + 1] - (FunnelQuery.NULL_TIME & (records.minRanks[record] - level - 1) >> 31);
      lastLinks[count] = link;
      count += steps >>> level;
    }
    lastCount = count;
  }

  /** Compares the run at {@code last}, which has the next step, with the others of its slot. */
  private void compareWithLast(FunnelQuery query, int slot, int level, int last, int record) {
    int first = slotStarts[slot];
    int end = slotStarts[slot + 1];
    if (end - first > MAX_COMPARED_LINKS) {
      slotSelections[slot] = -1;
      return;
    }
    long minTime = words[WORDS_PER_LINK * last];
    long maxTime = words[WORDS_PER_LINK * last + 1];
    long minNeighborTime = minTime - query.windowMillis();
    long minProofTime = maxTime - query.windowMillis();
    long neighbors = 0;
    long steps = 0;
    long isProven = 0;
    for (int position = end - 1; position >= first; position--) {
      int start = WORDS_PER_LINK * position;
      long otherSteps =
          words[start + 2]
              & ~((maxTime - words[start]) | (words[start + 1] - minNeighborTime)) >> 63;
      steps |= otherSteps;
      neighbors = neighbors << 1 | -otherSteps >>> 63;
      isProven |= ~((minTime - words[start + 3]) | (words[start] - minProofTime));
    }
    long isUncertain =
        (minTime - query.getMinStepTime())
            | (query.maxTime() - maxTime)
            | (query.hasSimpleSteps() ? records.minRanks[record] - 1 : -1);
    slotProofs[slot] |= (int) ((isProven & ~isUncertain) >>> 63);
    int isPossible =
        (level - FunnelState.countLeadingSteps((int) steps))
            & (1 - Long.bitCount(neighbors) - tieCounts[last]);
    slotSelections[slot] |= neighbors & isPossible >> 31;
  }

  private void ensureCapacity(int slotCount, int linkCount) {
    if (slotStarts.length <= slotCount) {
      slotStarts = new int[2 * slotCount + 1];
      slotSelections = new long[slotStarts.length];
      slotProofs = new int[slotStarts.length];
      searchedSlots = new int[slotStarts.length];
    }
    if (positions.length <= linkCount) {
      positions = new int[linkCount + linkCount / 2 + 1];
      lastLinks = new int[positions.length];
      tieCounts = new int[positions.length];
      words = new long[Math.multiplyExact(WORDS_PER_LINK, positions.length)];
    }
  }

  long getSizeBytes() {
    return 20L * slotStarts.length + 44L * positions.length;
  }
}
