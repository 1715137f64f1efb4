package io.loglake.bench.report;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** An SVG plot of up to six series over seconds. An infinite value is a cross at the top edge. */
final class LinePlot<T> {
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#56b4e9", "#e69f00", "#009e73", "#cc79a7");
  private static final int LEFT = 60;
  private static final int TOP = 50;
  private static final int WIDTH = 710;
  private static final int HEIGHT = 220;
  private static final int TICK_COUNT = 5;

  private final String title;
  private final List<T> points;
  private final double[] seconds;
  private final Map<String, double[]> valuesByLabel = new LinkedHashMap<>();
  private final StringBuilder svg = new StringBuilder();

  LinePlot(String title, List<T> points, ToDoubleFunction<T> getSeconds) {
    this.title = title;
    this.points = points;
    seconds = points.stream().mapToDouble(getSeconds).toArray();
  }

  LinePlot<T> addSeries(String label, ToDoubleFunction<T> getValue) {
    valuesByLabel.put(label, points.stream().mapToDouble(getValue).toArray());
    return this;
  }

  String renderSvg() {
    double maxSeconds = Arrays.stream(seconds).max().orElse(1);
    double maxValue =
        roundUpAxis(
            valuesByLabel.values().stream()
                .flatMapToDouble(Arrays::stream)
                .filter(Double::isFinite)
                .max()
                .orElse(1));
    appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 800 310' font-family='sans-serif' font-size='12'><rect width='800' height='310' fill='white'/>");
    appendLine(
        "<text x='%d' y='20' font-size='15'>%s</text><text x='%d' y='303' text-anchor='middle'>seconds since the start of the warm-up</text>",
        LEFT, title, LEFT + WIDTH / 2);
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      int y = TOP + HEIGHT - HEIGHT * tick / TICK_COUNT;
      appendLine(
          "<path d='M%d %dh%d' stroke='#ddd'/><text x='%d' y='%d' text-anchor='end'>%s</text>",
          LEFT,
          y,
          WIDTH,
          LEFT - 6,
          y + 4,
          new java.text.DecimalFormat(
                  "0.###", java.text.DecimalFormatSymbols.getInstance(Locale.ROOT))
              .format(maxValue * tick / TICK_COUNT));
      appendLine(
          "<text x='%d' y='%d' text-anchor='middle'>%.0f</text>",
          LEFT + WIDTH * tick / TICK_COUNT, TOP + HEIGHT + 16, maxSeconds * tick / TICK_COUNT);
    }
    int seriesIndex = 0;
    for (Map.Entry<String, double[]> series : valuesByLabel.entrySet()) {
      StringBuilder path = new StringBuilder();
      double[] values = series.getValue();
      for (int index = 0; index < values.length; index++) {
        double x = LEFT + WIDTH * seconds[index] / maxSeconds;
        if (Double.isFinite(values[index])) {
          path.append(
              String.format(
                  Locale.ROOT,
                  "%s%.1f %.1f",
                  index > 0 && Double.isFinite(values[index - 1]) ? "L" : "M",
                  x,
                  TOP + HEIGHT * (1 - values[index] / maxValue)));
        } else if (Double.isInfinite(values[index])) {
          path.append(String.format(Locale.ROOT, "M%.1f %dl8 8m0 -8l-8 8", x - 4, TOP - 4));
        }
      }
      String color = COLORS.get(seriesIndex);
      appendLine(
          "<path d='%s' fill='none' stroke='%s' stroke-width='1.5'/><text x='%d' y='40' fill='%s'>%s</text>",
          path, color, LEFT + 110 * seriesIndex++, color, series.getKey());
    }
    return svg + "</svg>\n";
  }

  /** Returns 1, 2.5, 5 or 10 times a power of ten. */
  private static double roundUpAxis(double value) {
    double power = Math.pow(10, Math.floor(Math.log10(Math.max(value, 0.01))));
    return power
        * java.util.stream.DoubleStream.of(1, 2.5, 5)
            .filter(factor -> factor * power >= value)
            .findFirst()
            .orElse(10);
  }

  @com.google.errorprone.annotations.FormatMethod
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
