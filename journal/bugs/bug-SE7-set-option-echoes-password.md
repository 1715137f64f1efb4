# SE7: `--set` printed a password

- **Found by:** an independent model tester.
- **How it showed:** With an unbalanced quote in the value, or without `=`, the whole argument appeared on standard error.
- **Cause:** picocli's parser of map options quotes the argument in its warnings and errors.
- **Fix:** `cluster start`, `server` and `config generate` split the argument themselves, and name no value.
- **Test:** `MainTest.printsNoValueOfASetting`.
- **Cost:** None.

**Retest** (independent model tester, sources, console and access). No value was echoed, but the fix caused [N307](bug-N307-set-drops-jvm-flags.md). The later words of an unquoted password were printed as unmatched arguments, and `bench --set` still used the map parser.

**Second fix.** An unmatched argument after `--set` or a URL is reported by its index, and `server` names no stray argument. The benchmarks use `SettingConsumer`. Tests: `MainTest.printsNoWordOfAnUnquotedPassword`, `SettingOptionTest`. A later word of the form `--name=value` is still reported as the unknown setting `name` by `server`, which cannot tell it from a misspelled one.
