package io.loglake.format.encoding;

import java.util.List;
import java.util.function.Consumer;

/**
 * Chooses the layout and the match search for the pages of one leaf column. A trial compresses one
 * page in several ways, and the pages until the next trial use the best.
 */
public final class EncodingSelector {
  /** Every layout is tried on one page in this many. */
  private static final int LAYOUT_TRIAL_INTERVAL_PAGES = 64;

  /** Every combination is tried on one page in this many, and whenever the best layout changes. */
  private static final int FULL_TRIAL_INTERVAL_PAGES = 256;

  /** A layout that is slower to decode must be smaller by this factor to be chosen. */
  private static final double MIN_SIZE_RATIO = 0.97;

  private final List<MatchSearch> searches;
  private final double decodingWeight;
  private ValueLayout layout = ValueLayout.PLAIN;
  private MatchSearch search = MatchSearch.DEFAULT;
  private int pageCount;

  /**
   * Rows stay in a level-0 file for a minute, so only the default match search is tried.
   *
   * @param decodingWeight the share by which packed deltas may exceed plain integers and still be
   *     chosen. They decode three to eight times faster.
   */
  public EncodingSelector(int level, double decodingWeight) {
    this.decodingWeight = decodingWeight;
    searches = level == 0 ? List.of(MatchSearch.DEFAULT) : List.of(MatchSearch.values());
  }

  /**
   * Compresses the body that {@code encoder} starts in {@code codec} for one of {@code candidates},
   * which are ordered from the fastest to decode, and returns that layout.
   */
  public ValueLayout compressPage(
      List<ValueLayout> candidates, PageCodec codec, Consumer<ValueLayout> encoder) {
    if (pageCount % FULL_TRIAL_INTERVAL_PAGES == 0 || !candidates.contains(layout)) {
      runTrial(candidates, searches, codec, encoder);
    } else if (pageCount % LAYOUT_TRIAL_INTERVAL_PAGES == 0) {
      ValueLayout previous = layout;
      runTrial(candidates, List.of(search), codec, encoder);
      if (layout != previous && searches.size() > 1) {
        runTrial(candidates, searches, codec, encoder);
      }
    }
    pageCount++;
    encoder.accept(layout);
    codec.compressBody(search);
    return layout;
  }

  /** Zstandard decodes a match for each plain integer, and a symbol for each aligned byte. */
  private double computeCostPerByte(ValueLayout candidate) {
    return switch (candidate) {
      case PLAIN -> 1 + decodingWeight;
      case ALIGNED_DELTA -> 1 + decodingWeight / 2;
      default -> 1;
    };
  }

  private void runTrial(
      List<ValueLayout> layouts,
      List<MatchSearch> candidateSearches,
      PageCodec codec,
      Consumer<ValueLayout> encoder) {
    layout = layouts.getFirst();
    if (layouts.size() * candidateSearches.size() == 1) {
      return;
    }
    double bestCost = Double.MAX_VALUE;
    for (ValueLayout candidate : layouts) {
      encoder.accept(candidate);
      for (MatchSearch candidateSearch : candidateSearches) {
        double cost = codec.compressBody(candidateSearch) * computeCostPerByte(candidate);
        if (cost < bestCost * (candidate == layout ? 1 : MIN_SIZE_RATIO)) {
          bestCost = cost;
          layout = candidate;
          search = candidateSearch;
        }
      }
    }
  }
}
