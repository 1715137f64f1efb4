# N51: retention stalled while all nodes on other hosts were down

- **Found by:** a model that read the code.
- **Symptom:** With one host left, no partition expired.
- **Cause:** Retention needs a second host's clock, and a round without an answer reset that time to 0.
- **Fix:** Every writer keeps the last confirmed time and advances it by its monotonic clock (`PeerTimeBound`).
- **Test:** `PeerClocksTest.advancesConfirmedTimeWhileNoPeerAnswers`.
- **Cost:** None. A writer that has never heard another host still waits, because one wrong clock must not delete rows.
