package io.loglake.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws the three to five steps of a funnel, as indexes into {@link EventSchema#EVENT_TYPES}. */
public final class FunnelSteps {
  /** The event types with the lowest indexes are the most frequent ones. */
  static final int FRESH_TYPE_COUNT = 50;

  private static final List<Integer> SHOPPING_ORDER =
      Stream.of(
              "impression",
              "page_view",
              "search",
              "click",
              "item_view",
              "add_to_cart",
              "checkout",
              "purchase")
          .map(EventSchema.EVENT_TYPES::indexOf)
          .toList();

  private FunnelSteps() {}

  /** Returns one of the 182 lists of the eight shopping steps in their natural order. */
  public static List<Integer> drawReferenceSteps(RandomGenerator random) {
    return random
        .ints(0, SHOPPING_ORDER.size())
        .distinct()
        .limit(random.nextInt(3, 6))
        .sorted()
        .mapToObj(SHOPPING_ORDER::get)
        .toList();
  }

  /**
   * Returns distinct types of the 50 most frequent ones, drawn by their traffic in {@code
   * generator}, in any order. Such lists rarely repeat, so an index cannot memorize them.
   */
  public static List<Integer> drawFreshSteps(EventGenerator generator, RandomGenerator random) {
    return IntStream.generate(
            () -> {
              Session session = generator.openSession(random.nextLong(1L << 32));
              return session.advance() ? session.getEventTypeIndex() : FRESH_TYPE_COUNT;
            })
        .filter(type -> type < FRESH_TYPE_COUNT)
        .distinct()
        .limit(random.nextInt(3, 6))
        .boxed()
        .toList();
  }
}
