# F10: settings outside their usable range

- **Found by:** an independent model tester, operator tools.
- **Symptom:** With `catalog.request_timeout=0s` a node never became ready, and no message named the setting.
- **Cause:** Most numeric settings were checked only for their syntax.
- **Fix:** Timeouts, intervals, limits and ports declare a range, which is checked when the configuration is read. Zero stays valid where it works.
- **Test:** `ConfigurationTest.rejectsValueOutsideItsRange`.
- **Cost:** A few extreme values that may have worked, such as `catalog.node_timeout=500ms`, are refused.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F10.
