package io.loglake.workload.varied;

import io.loglake.workload.varied.FunnelShape.Layout;
import io.loglake.workload.varied.FunnelShape.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Draws shapes from all combinations of the dimensions, with fixed seeds. */
final class RandomShapes {

  private static final List<ConditionKind> STEP_CONDITIONS =
      List.of(
          ConditionKind.ATTRIBUTE,
          ConditionKind.EITHER_COLUMN,
          ConditionKind.MAP_VALUE,
          ConditionKind.URL_LIKE,
          ConditionKind.ITEMS,
          ConditionKind.CAMPAIGNS,
          ConditionKind.DURATION_RANGE);
  private static final Set<GroupKind> TIME_GROUPS =
      Set.of(
          GroupKind.BY_HOUR,
          GroupKind.BY_UTC_DATE,
          GroupKind.BY_LOCAL_DATE,
          GroupKind.BY_LOCAL_WEEK);

  /** These would put the steps of one funnel into different groups. */
  private static final Set<GroupKind> PER_ROW_GROUPS =
      Set.of(GroupKind.BY_UPPERCASE_TYPE, GroupKind.BY_URL_PATH, GroupKind.BY_DURATION_BAND);

  static final List<VariedShape> COMBINED = new RandomShapes(2).drawScanShapes("combined", 20);
  static final List<VariedShape> HELD_OUT =
      Stream.concat(
              new RandomShapes(1).drawScanShapes("held_out", 12).stream(), createHeldOutLookups())
          .toList();

  private final Random random;

  private RandomShapes(long seed) {
    random = new Random(seed);
  }

  private List<VariedShape> drawScanShapes(String setName, int countPerClass) {
    List<VariedShape> shapes = new ArrayList<>();
    for (int index = 0; index < countPerClass; index++) {
      shapes.add(
          new FunnelShape(
              "funnel_%s_%d".formatted(setName, index + 1),
              index % 2 == 0 ? Unit.PER_USER : Unit.values()[index / 2 % Unit.values().length],
              drawSubset(STEP_CONDITIONS.stream(), random.nextInt(3)),
              drawSubset(
                  Arrays.stream(ConditionKind.values())
                      .filter(kind -> kind != ConditionKind.EXCLUDED_TYPE),
                  random.nextInt(2)),
              drawGroups(PER_ROW_GROUPS, random.nextInt(1, 3)),
              Layout.values()[random.nextInt(Layout.values().length)]));
    }
    for (int index = 0; index < countPerClass; index++) {
      MeasureKind count = random.nextBoolean() ? MeasureKind.EVENT_COUNT : MeasureKind.USER_COUNT;
      shapes.add(
          new CampaignShape(
              "campaign_%s_%d".formatted(setName, index + 1),
              drawSubset(Arrays.stream(ConditionKind.values()), random.nextInt(3)),
              drawGroups(Set.of(), random.nextInt(1, 4)),
              Stream.concat(
                      Stream.of(count),
                      drawSubset(Arrays.stream(MeasureKind.values()), random.nextInt(1, 4))
                          .stream())
                  .distinct()
                  .toList()));
    }
    return List.copyOf(shapes);
  }

  private static Stream<VariedShape> createHeldOutLookups() {
    return Stream.of(
        new LookupShape(
            "lookup_held_out_1",
            LookupShape.Key.USER_ID,
            400,
            List.of(),
            List.of(MeasureKind.ITEM_COUNT, MeasureKind.PURCHASE_VALUE)),
        new LookupShape(
            "lookup_held_out_2",
            LookupShape.Key.USER_ID,
            8,
            List.of(GroupKind.BY_MAP_VALUE),
            List.of(MeasureKind.EVENT_COUNT, MeasureKind.MEAN_DURATION)),
        new LookupShape(
            "lookup_held_out_3",
            LookupShape.Key.SESSION_ID,
            12,
            List.of(),
            List.of(MeasureKind.EVENT_COUNT, MeasureKind.LAST_SEEN)),
        new LookupShape(
            "lookup_held_out_4",
            LookupShape.Key.ORDER_ID,
            20,
            List.of(GroupKind.BY_REGION),
            List.of(MeasureKind.TOTAL_VALUE)));
  }

  /** Draws groups of which at most one is a unit of time. */
  private List<GroupKind> drawGroups(Set<GroupKind> excluded, int count) {
    while (true) {
      List<GroupKind> groups =
          drawSubset(
              Arrays.stream(GroupKind.values()).filter(kind -> !excluded.contains(kind)), count);
      if (groups.stream().filter(TIME_GROUPS::contains).count() <= 1) {
        return groups;
      }
    }
  }

  private <T> List<T> drawSubset(Stream<T> candidates, int count) {
    List<T> shuffled = new ArrayList<>(candidates.toList());
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }
}
