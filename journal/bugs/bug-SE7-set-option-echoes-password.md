# SE7: `--set` printed a password

- **Found by:** an independent model tester.
- **How it showed:** With an unbalanced quote in the value, or without `=`, the whole argument appeared on standard error.
- **Cause:** picocli's parser of map options quotes the argument in its warnings and errors.
- **Fix:** `cluster start`, `server` and `config generate` split the argument themselves, and name no value.
- **Test:** `MainTest.printsNoValueOfASetting`.
- **Cost:** None.
- **Remainder:** The later words of an unquoted password are printed as unmatched arguments; `MainTest.printsNoWordOfAnUnquotedPassword` is expected to fail. The `--set` options of `bench` still use the map parser, which has no test.

**Retest** (independent model tester, sources, console and access). No value was echoed, but the fix caused [N307](bug-N307-set-drops-jvm-flags.md). `server` still prints a stray argument, such as half of an unquoted password.
