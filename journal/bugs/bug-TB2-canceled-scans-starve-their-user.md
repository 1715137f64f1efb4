# TB2: canceled scans starve their user's scans of old rows

**Found by.** An independent model tester, with 24 clients of four users on a 16 MiB cache. Two users also had clients that canceled or timed out.

**How it showed.** A query of 94 ms of CPU time waited 36 s, until the load ended, while the median took 0.16 s.

**Cause.** `BlockAdmission` gives each request the round after its user's last one. A request that was canceled while it waited kept its
round, so its user fell further behind the others with each one. A client that retries after a timeout made that worse.

**Fix.** A withdrawn request returns its round.

**Test.** `BlockAdmissionTest.chargesAShareNoRoundForItsCanceledScans`.

**Cost.** After a cancellation, a new request can pass an earlier one of the same user.
