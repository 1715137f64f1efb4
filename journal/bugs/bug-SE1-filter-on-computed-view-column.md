# SE1: a filter on a view's computed column saw hidden rows

- **Found by:** independent model tester, sessions.
- **How it showed:** A view had `value::integer AS amount` and hid rows by a join or `HAVING`. A restricted user's `amount > 40` failed with a message that quoted a hidden e-mail address.
- **Cause:** `pushThroughBarrier` asked whether the conjunct can fail as the user wrote it. The comparison cannot, but the cast that replaces the column further down can.
- **Fix:** A conjunct also counts as fallible if it reads a column whose definition in the view can fail, at any depth.
- **Test:** `HiddenValueTest.answersAsWithoutTheHiddenRows` compares generated statements on 17 view shapes with a table that lacks the hidden rows, on the cached, streamed and reusing paths.
  It checks the answers and not only the messages, since whether a statement fails also shows a hidden value. It fails at 53112ab3.
- **Cost:** For a restricted user, a filter on a column that the view computes with a function that can fail, such as `date_trunc`, no longer prunes files. With a join or `HAVING` in the view, it runs on the coordinator.

**Retest** (independent model tester, sources, console and access). About 125 statements on 11 views showed no hidden value.
