# N681: a line break in a header name gave a misleading error

**Found by** an independent model tester (clients), as a lead.

**How it showed.** A header with a quoted name of two lines was refused with an error that did not name the line break.

**Cause.** `CsvHeaderFinder` parses single lines. It skipped the first as a title, and could take the last for the header.

**Fix.** It joins the lines of an open quote, and names the line break if they are a header with other columns than their last line.

**Test.** `CsvHeaderFinderTest.namesALineBreakInTheHeader`.

**Cost.** None. Such a header is still not read.
