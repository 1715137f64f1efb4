package io.loglake.cache.stored;

/** The position in the file of each row of one slice, as extents of rows at adjacent positions. */
final class PositionSlice {
  private PositionSlice() {}

  /** {@code positions} count from the first row of the slice. */
  static void write(int[] positions, int rowCount, SliceOutput output) {
    long[] lengths = new long[rowCount];
    long[] distances = new long[rowCount];
    int extentCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (row == 0 || positions[row] != positions[row - 1] + 1) {
        distances[extentCount++] = positions[row] - row;
      }
      lengths[extentCount - 1]++;
    }
    output.getSink().writeVarLong(extentCount);
    output.writeNumbers(lengths, extentCount);
    output.writeNumbers(distances, extentCount);
    output.finishSlice();
  }

  /** Adds {@code firstPosition} to each position. */
  static void read(SliceInput input, int firstPosition, int[] positions) {
    int extentCount = input.getSource().readVarInt();
    long[] lengths = new long[extentCount];
    long[] distances = new long[extentCount];
    input.readNumbers(extentCount, lengths);
    input.readNumbers(extentCount, distances);
    for (int extent = 0, row = 0; extent < extentCount; extent++) {
      int distance = firstPosition + (int) distances[extent];
      for (int end = row + (int) lengths[extent]; row < end; row++) {
        positions[row] = row + distance;
      }
    }
  }
}
