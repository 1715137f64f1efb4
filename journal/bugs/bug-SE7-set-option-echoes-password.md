# SE7: `--set` printed a password

- **Found by:** an independent model tester.
- **How it showed:** With an unbalanced quote in the value, or without `=`, the whole argument appeared on standard error.
- **Cause:** picocli's parser of map options quotes the argument in its warnings and errors.
- **Fix:** `cluster start`, `server` and `config generate` split the argument themselves, and name no value.
- **Test:** `MainTest.printsNoValueOfASetting`.
- **Cost:** None.
