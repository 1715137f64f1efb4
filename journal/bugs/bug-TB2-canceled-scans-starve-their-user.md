# TB2: canceled scans starve their user's scans of old rows

**Found by.** An independent model tester, with 24 clients of four users on a 16 MiB cache. Two users also had clients that canceled or timed out.

**How it showed.** In the code, while looking for why a query of 94 ms of CPU time had waited 36 s. A unit test confirmed it: after 50 canceled
requests, a user's next one waited behind another user's later one.

**Cause.** `BlockAdmission` gives each request the round after its user's last one. A request that was canceled while it waited kept its
round, so its user fell further behind the others with each one. A client that retries after a timeout made that worse.

**Fix.** A withdrawn request returns its round.

**Test.** `BlockAdmissionTest.chargesAShareNoRoundForItsCanceledScans`.

**Cost.** After a cancellation, a new request can pass an earlier one of the same user.

**Wrong guess.** It was not the cause of the 36 s. With the fix, scans of old rows still took up to 43 s, and up to 52 s with a 128 MiB cache, where
a sample showed none waiting for admission. The probable cause is the limited level's 17% of three saturated cores, shared by 15 clients. That was not measured.
