package io.loglake.scan;

import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finishes the entities whose best single run stays below the bound that their steps allow, by
 * searching for chains across runs and through ties. Each round tries to raise every such entity by
 * one level. A slot numbers an entity within a round, and a link is one of its records. Reused
 * between shards.
 */
final class FunnelSolver {
  private final FunnelState state;
  private final FunnelRecords records;
  private final FunnelChunks chunks;
  private final ChainSearch search;

  /** One more than the slot of each entity of this round, and otherwise 0. */
  private int[] slotsByEntity = new int[0];

  private int slotCount;
  private int[] slotEntities = new int[0];
  private int[] slotLevels = new int[0];

  /** The times between which the rows of a chain to the next level must lie. */
  private long[] slotMinTimes = new long[0];

  private long[] slotMaxTimes = new long[0];

  /** The steps of the links within those times, and their number; a link with ties counts twice. */
  private int[] slotSteps = new int[0];

  private int[] slotLinkCounts = new int[0];

  private int linkCount;
  private int[] linkRecords = new int[0];
  private int[] linkSlots = new int[0];
  private int[] linkRuns = new int[0];
  private int[] linkWeights = new int[0];
  private long[] linkMinTimes = new long[0];
  private long[] linkMaxTimes = new long[0];

  /** The links whose rows are read, and then their records. */
  private int[] selectedLinks = new int[0];

  FunnelSolver(FunnelState state, FunnelRecords records, FunnelChunks chunks) {
    this.state = state;
    this.records = records;
    this.chunks = chunks;
    search = new ChainSearch(chunks);
  }

  /** Adds the entities whose search takes too long to {@code unfinishedEntities}. */
  void resolveLevels(FunnelQuery query, BitSet unfinishedEntities, Runnable progressListener) {
    slotsByEntity = IntArrays.grow(slotsByEntity, state.states.length, 0);
    slotEntities = IntArrays.grow(slotEntities, state.entityCount + 1, 0);
    collectSlots(state.entities, state.entityCount);
    linkRecords = IntArrays.grow(linkRecords, records.count + 1, 0);
    for (boolean isFirst = true; slotCount > 0; isFirst = false) {
      collectLinks(isFirst);
      readLinks();
      findTimeBounds(query);
      readChunks(query, selectLinks());
      progressListener.run();
      search.findChains(query, slotLevels, slotLinkCounts, slotCount);
      search.listUnfinishedSlots().forEach(slot -> unfinishedEntities.set(slotEntities[slot]));
      int raisedCount = 0;
      for (int slot = 0; slot < slotCount; slot++) {
        int hasChain = search.hasChain(slot);
        state.states[slotEntities[slot]] |= FunnelState.encodeRank(slotLevels[slot] + 1 + hasChain);
        slotEntities[raisedCount] = slotEntities[slot];
        raisedCount += hasChain;
      }
      collectSlots(slotEntities, raisedCount);
    }
  }

  /** Gives a slot to those of {@code entities[0..count)} that are undecided. */
  private void collectSlots(int[] entities, int count) {
    int[] target = slotEntities;
    long[] states = state.states;
    int size = 0;
    for (int index = 0; index < count; index++) {
      int entity = entities[index];
      target[size] = entity;
      size += FunnelState.isUndecided(states[entity]);
    }
    slotCount = size;
    if (slotLevels.length < size) {
      slotLevels = new int[2 * size];
      slotMinTimes = new long[slotLevels.length];
      slotMaxTimes = new long[slotLevels.length];
      slotSteps = new int[slotLevels.length];
      slotLinkCounts = new int[slotLevels.length];
    }
    for (int slot = 0; slot < size; slot++) {
      slotsByEntity[target[slot]] = slot + 1;
      slotLevels[slot] = FunnelState.getLevel(states[target[slot]]);
    }
  }

  /** Lists the records of the slots, among all records or among the previous links. */
  private void collectLinks(boolean readsAllRecords) {
    int[] slots = slotsByEntity;
    int[] entities = records.entities;
    int[] target = linkRecords;
    int size = 0;
    if (readsAllRecords) {
      size = findRecords();
    } else {
      for (int link = 0; link < linkCount; link++) {
        int record = target[link];
        target[size] = record;
        size += -slots[entities[record]] >>> 31;
      }
    }
    linkCount = size;
    if (linkSlots.length <= size) {
      linkSlots = new int[size + size / 2 + 1];
      linkRuns = new int[linkSlots.length];
      linkWeights = new int[linkSlots.length];
      linkMinTimes = new long[linkSlots.length];
      linkMaxTimes = new long[linkSlots.length];
      selectedLinks = new int[linkSlots.length];
    }
    for (int link = 0; link < size; link++) {
      linkSlots[link] = slots[entities[target[link]]] - 1;
      linkRuns[link] = records.runs[target[link]];
    }
    for (int slot = 0; slot < slotCount; slot++) {
      slots[slotEntities[slot]] = 0;
    }
  }

  /** Tests every record against a bitmap, which unlike the slots fits the CPU's first cache. */
  private int findRecords() {
    long[] hasSlot = Bitmaps.createEmpty(slotsByEntity.length);
    for (int slot = 0; slot < slotCount; slot++) {
      Bitmaps.setBit(hasSlot, slotEntities[slot]);
    }
    int[] entities = records.entities;
    int[] target = linkRecords;
    int size = 0;
    for (int record = 0, end = records.count; record < end; record++) {
      int entity = entities[record];
      target[size] = record;
      size += (int) (hasSlot[entity >>> 6] >>> entity) & 1;
    }
    return size;
  }

  private void readLinks() {
    for (int segment = 0, from = 0, to; from < linkCount; segment++, from = to) {
      to = findSegmentEnd(linkRecords, from, linkCount, segment);
      Runs runs = records.segments.get(segment).getRuns();
      for (int link = from; link < to; link++) {
        int run = linkRuns[link];
        long minTime = Math.max(runs.getMinTime(run), FunnelQuery.NULL_TIME);
        linkMinTimes[link] = minTime;
        linkMaxTimes[link] = minTime + runs.getSpan(run);
        linkWeights[link] = runs.hasTies(run) ? 2 : 1;
      }
    }
  }

  private int findSegmentEnd(int[] someRecords, int from, int to, int segment) {
    int position = Arrays.binarySearch(someRecords, from, to, records.segmentEnds.getInt(segment));
    return position >= 0 ? position : ~position;
  }

  /** A chain to the next level ends in a run with the next step, and starts a window before. */
  private void findTimeBounds(FunnelQuery query) {
    Arrays.fill(slotMinTimes, 0, slotCount, -FunnelQuery.NULL_TIME);
    Arrays.fill(slotMaxTimes, 0, slotCount, FunnelQuery.NULL_TIME);
    int[] lastLinks = selectedLinks;
    int size = 0;
    for (int link = 0; link < linkCount; link++) {
      lastLinks[size] = link;
      size += records.steps[linkRecords[link]] >>> slotLevels[linkSlots[link]] & 1;
    }
    for (int index = 0; index < size; index++) {
      int link = lastLinks[index];
      int slot = linkSlots[link];
      slotMinTimes[slot] = Math.min(slotMinTimes[slot], linkMinTimes[link] - query.windowMillis());
      slotMaxTimes[slot] = Math.max(slotMaxTimes[slot], linkMaxTimes[link]);
    }
  }

  /** Selects the links within the time bounds, if they can form a chain that no single run has. */
  private int selectLinks() {
    int[] selected = selectedLinks;
    int size = 0;
    for (int link = 0; link < linkCount; link++) {
      int slot = linkSlots[link];
      selected[size] = link;
      size +=
          (int)
              (~((slotMaxTimes[slot] - linkMinTimes[link])
                      | (linkMaxTimes[link] - slotMinTimes[slot]))
                  >>> 63);
    }
    Arrays.fill(slotSteps, 0, slotCount, 0);
    Arrays.fill(slotLinkCounts, 0, slotCount, 0);
    for (int index = 0; index < size; index++) {
      int link = selected[index];
      slotSteps[linkSlots[link]] |= records.steps[linkRecords[link]];
      slotLinkCounts[linkSlots[link]] += linkWeights[link];
    }
    for (int slot = 0; slot < slotCount; slot++) {
      slotLinkCounts[slot] &=
          (slotLevels[slot] - FunnelState.countLeadingSteps(slotSteps[slot])) >> 31;
    }
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      int link = selected[index];
      selected[keptCount] = linkRecords[link];
      linkRuns[keptCount] = linkRuns[link];
      int slot = linkSlots[link];
      linkSlots[keptCount] = slot;
      keptCount += (1 - slotLinkCounts[slot]) >>> 31;
    }
    return keptCount;
  }

  private void readChunks(FunnelQuery query, int selectedCount) {
    chunks.clear(query.stepCount());
    for (int segment = 0, from = 0, to; from < selectedCount; segment++, from = to) {
      to = findSegmentEnd(selectedLinks, from, selectedCount, segment);
      chunks.addRuns(records.segments.get(segment), linkRuns, linkSlots, from, to, null);
    }
  }

  long getSizeBytes() {
    return 4L * (slotsByEntity.length + slotEntities.length + linkRecords.length)
        + 28L * slotLevels.length
        + 32L * linkSlots.length
        + search.getSizeBytes();
  }
}
