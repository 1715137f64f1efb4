package io.loglake.scan;

import io.loglake.scan.filter.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrays;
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
  private final FunnelLinks links;
  private final ChainSearch search;

  /** One more than the slot of each entity of this round, and otherwise 0. */
  private int[] slotsByEntity = new int[0];

  private int slotCount;
  private int[] slotEntities = new int[0];
  private int[] slotLevels = new int[0];

  private int linkCount;
  private int[] linkRecords = new int[0];
  private int[] linkSlots = new int[0];
  private int[] selectedRecords = new int[0];
  private int[] selectedRuns = new int[0];

  FunnelSolver(FunnelState state, FunnelRecords records, FunnelChunks chunks) {
    this.state = state;
    this.records = records;
    this.chunks = chunks;
    links = new FunnelLinks(records);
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
      links.compareLinks(query, linkRecords, linkSlots, linkCount, slotLevels, slotCount);
      readChunks(query);
      progressListener.run();
      search.findChains(query, slotLevels, links.searchedSlots, links.searchedCount, slotCount);
      search.listUnfinishedSlots().forEach(slot -> unfinishedEntities.set(slotEntities[slot]));
      int raisedCount = 0;
      for (int slot = 0; slot < slotCount; slot++) {
        int hasChain = search.hasChain(slot) | links.hasChain(slot);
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
    slotLevels = IntArrays.grow(slotLevels, size, 0);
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
      selectedRecords = new int[linkSlots.length];
      selectedRuns = new int[linkSlots.length];
    }
    for (int link = 0; link < size; link++) {
      linkSlots[link] = slots[entities[target[link]]] - 1;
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

  private void readChunks(FunnelQuery query) {
    int count = 0;
    for (int link = 0; link < linkCount; link++) {
      selectedRecords[count] = linkRecords[link];
      linkSlots[count] = linkSlots[link];
      count += links.isSelected(link);
    }
    for (int index = 0; index < count; index++) {
      selectedRuns[index] = records.runs[selectedRecords[index]];
    }
    chunks.clear(query.stepCount());
    for (int segment = 0, from = 0, to; from < count; segment++, from = to) {
      to = records.findSegmentEnd(selectedRecords, from, count, segment);
      chunks.addRuns(records.segments.get(segment), selectedRuns, linkSlots, from, to, null);
    }
  }

  long getSizeBytes() {
    return 4L * (slotsByEntity.length + slotEntities.length + linkRecords.length)
        + 4L * slotLevels.length
        + 12L * linkSlots.length
        + links.getSizeBytes()
        + search.getSizeBytes();
  }
}
