package org.wuhollow.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** A line chart with linear axes from 0. A point whose y is infinite is a cross at the top. */
record SvgChart(String title, String xLabel, List<Line> lines, boolean hasMarkers) {
  private static final int LEFT = 70;
  private static final int RIGHT = 780;
  private static final int TOP = 56;
  private static final int BOTTOM = 300;
  private static final int TICK_COUNT = 5;
  private static final List<String> COLORS = List.of("#0072b2", "#e69f00", "#009e73");

  record Point(double x, double y) {}

  record Line(String label, List<Point> points) {}

  /** An axis that ends at a multiple of a step of 1, 2 or 5 times a power of ten. */
  private record Axis(double step, int stepCount, int startPixel, int endPixel) {
    static Axis fitAxis(double maximum, int startPixel, int endPixel) {
      double minimumStep = (maximum > 0 ? maximum : 1) / TICK_COUNT;
      double power = Math.pow(10, Math.floor(Math.log10(minimumStep)));
      double ratio = minimumStep / power;
      double step = power * (ratio <= 1 ? 1 : ratio <= 2 ? 2 : ratio <= 5 ? 5 : 10);
      return new Axis(step, Math.max(1, (int) Math.ceil(maximum / step)), startPixel, endPixel);
    }

    double toPixel(double value) {
      return startPixel + (endPixel - startPixel) * Math.min(1, value / (step * stepCount));
    }

    String formatTick(int index) {
      return new BigDecimal(index * step, new MathContext(6)).stripTrailingZeros().toPlainString();
    }
  }

  String renderSvg() {
    Axis xAxis = Axis.fitAxis(findMaximum(Point::x), LEFT, RIGHT);
    Axis yAxis = Axis.fitAxis(findMaximum(Point::y), BOTTOM, TOP);
    var svg = new StringBuilder();
    svg.append("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 810 345' role='img'")
        .append(" font-family='sans-serif' font-size='12'>\n<title>")
        .append(escapeText(title))
        .append("</title>\n<rect width='810' height='345' fill='white'/>\n");
    appendText(svg, LEFT, 18, "font-size='15' font-weight='bold'", title);
    appendText(svg, (LEFT + RIGHT) / 2.0, BOTTOM + 36, "text-anchor='middle'", xLabel);
    for (int i = 0; i <= yAxis.stepCount; i++) {
      double y = yAxis.toPixel(i * yAxis.step);
      svg.append(
          String.format(Locale.ROOT, "<path d='M%d %.1fH%d' stroke='#ddd'/>\n", LEFT, y, RIGHT));
      appendText(svg, LEFT - 6, y + 4, "text-anchor='end'", yAxis.formatTick(i));
    }
    for (int i = 0; i <= xAxis.stepCount; i++) {
      double x = xAxis.toPixel(i * xAxis.step);
      appendText(svg, x, BOTTOM + 16, "text-anchor='middle'", xAxis.formatTick(i));
    }
    for (int i = 0; i < lines.size(); i++) {
      String color = COLORS.get(i % COLORS.size());
      appendText(svg, LEFT + 200 * i, 38, "fill='" + color + "'", "— " + lines.get(i).label);
      appendLine(svg, lines.get(i), color, xAxis, yAxis);
    }
    return svg.append("</svg>\n").toString();
  }

  private void appendLine(StringBuilder svg, Line line, String color, Axis xAxis, Axis yAxis) {
    svg.append("<path fill='none' stroke-width='1.5' stroke='").append(color).append("' d='");
    boolean isConnected = false;
    for (Point point : line.points) {
      String position =
          String.format(Locale.ROOT, "%.1f %.1f", xAxis.toPixel(point.x), yAxis.toPixel(point.y));
      boolean isFinite = Double.isFinite(point.y);
      svg.append(isConnected && isFinite ? 'L' : 'M').append(position);
      if (!isFinite) {
        svg.append("m-3 -3l6 6m-6 0l6 -6");
      } else if (hasMarkers || !isConnected) {
        svg.append("m-2 -2h4v4h-4zm2 2");
      }
      isConnected = isFinite;
    }
    svg.append("'/>\n");
  }

  private double findMaximum(ToDoubleFunction<Point> getCoordinate) {
    return lines.stream()
        .flatMap(line -> line.points.stream())
        .mapToDouble(getCoordinate)
        .filter(Double::isFinite)
        .max()
        .orElse(1);
  }

  private static void appendText(
      StringBuilder svg, double x, double y, String attributes, String text) {
    svg.append(String.format(Locale.ROOT, "<text x='%.1f' y='%.1f' %s>", x, y, attributes))
        .append(escapeText(text))
        .append("</text>\n");
  }

  /** Escapes element content of SVG and HTML. */
  static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
