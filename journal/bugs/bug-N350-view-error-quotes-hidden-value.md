# N350: an error in a view's own expression quoted a hidden value

- **Found by:** the model that fixed SE1, from the rule for views.
- **How it showed:** `TABLE v` of a view with `note::integer`, `WHERE code::integer > 0` or `(SELECT salt::integer FROM tenants)` showed a restricted user the hidden column, row or table in the message, and again in `system.queries`.
- **Cause:** The barrier protects hidden rows from the user's expressions. The view's own must read them, and any message can quote its operand.
- **Fix:** For a plan that reads a view of ungranted tables, `ErrorRedaction` keeps the SQLSTATE of an evaluation error and replaces its message, during binding, planning and execution.
  An error does not tell which expression raised it, so this applies to the user's expressions too.
- **Test:** `HiddenValueTest.omitsHiddenValuesFromTheErrorsOfAView`.
- **Cost:** On such a view, a restricted user's failed cast no longer names the value. An administrator who runs the statement gets the full message.

**Retest** (independent model tester, sources, console and access). About 125 statements on 11 views showed no hidden value.
