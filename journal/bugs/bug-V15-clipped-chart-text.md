# V15: clipped and misleading text in charts

**How it showed.** A legend of eight long names ran out of the chart. An empty result got advice about columns. Daily labels read `2027-01-02 00:00:0…`. On a phone, a funnel's percentages were outside the screen.

**Cause.** Widths were estimated from the character count, the legend had one row, and the funnel had one layout, with 400 pixels of text beside its bars.

**Fix.** Text is measured. The legend wraps, time labels drop the fields that are zero in all of them, and a narrow funnel has its texts above and below the bars.

**Test.** `ChartLayoutTest` checks in Chromium, at 1,280 and 360 pixels, that no text overlaps another or leaves the result. All its cases failed before.
