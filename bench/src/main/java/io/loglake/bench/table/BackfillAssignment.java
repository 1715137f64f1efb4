package io.loglake.bench.table;

import io.loglake.bench.table.BackfillPlan.PlannedFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the files of the backfill's windows among its parts, so that all get about the same
 * number of rows. Every part computes the same assignment.
 */
final class BackfillAssignment {
  /** With this many parts for each window, a part plans and writes only one window. */
  private static final int MIN_GROUP_SIZE = 16;

  private final int windowCount;
  private final int groupCount;
  private final int groupIndex;
  private final int memberIndex;
  private final long[] rowCountsByMember;

  BackfillAssignment(int windowCount, int partIndex, int partCount) {
    this.windowCount = windowCount;
    groupCount = partCount / windowCount >= MIN_GROUP_SIZE ? windowCount : 1;
    groupIndex = partIndex % groupCount;
    memberIndex = partIndex / groupCount;
    rowCountsByMember = new long[Math.ceilDiv(partCount - groupIndex, groupCount)];
  }

  /** Returns the windows in which this part may have files. */
  int[] listWindows() {
    return IntStream.range(0, windowCount)
        .filter(window -> window % groupCount == groupIndex)
        .toArray();
  }

  /**
   * Returns this part's files, the largest first. It is called once for each of {@link
   * #listWindows}, in that order.
   */
  List<PlannedFile> selectFiles(List<PlannedFile> files) {
    List<PlannedFile> ownFiles = new ArrayList<>();
    for (PlannedFile file :
        files.stream()
            .sorted(Comparator.comparingLong(PlannedFile::rowCount).reversed())
            .toList()) {
      int member = 0;
      for (int other = 1; other < rowCountsByMember.length; other++) {
        member = rowCountsByMember[other] < rowCountsByMember[member] ? other : member;
      }
      rowCountsByMember[member] += file.rowCount();
      if (member == memberIndex) {
        ownFiles.add(file);
      }
    }
    return ownFiles;
  }
}
