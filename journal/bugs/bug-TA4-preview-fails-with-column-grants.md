# TA4: the console's preview failed for a user with column grants

**How it showed.** **Preview rows** gave `42501` for a table that the list showed with its readable columns.

**Cause.** The preview always selected `*`.

**Fix.** `/v1/tables` has `can_select_all`. Without it, the preview names the listed columns.

**Test.** `FunnelBuilderTest`.
