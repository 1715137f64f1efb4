package io.loglake.workload.varied;

import io.loglake.workload.profile.TableProfile;
import java.util.List;
import java.util.Locale;

/** The disjoint sets of shapes. */
public enum ShapeSet {
  /** One shape for each dimension, to profile and optimize. */
  TUNING,
  /** Random combinations of the dimensions, to profile and optimize. */
  COMBINED,
  /** Random combinations that are run only to report results, which shows overfitting. */
  HELD_OUT;

  /** Returns the shapes for which {@code profile} has the columns. */
  public List<VariedShape> listShapes(TableProfile profile) {
    List<VariedShape> shapes =
        switch (this) {
          case TUNING -> TuningShapes.SHAPES;
          case COMBINED -> RandomShapes.COMBINED;
          case HELD_OUT -> RandomShapes.HELD_OUT;
        };
    return shapes.stream()
        .filter(shape -> profile.getRoles().session() != null || !shape.readsSession())
        .toList();
  }

  /** Returns the name on the command line, such as {@code held-out}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
