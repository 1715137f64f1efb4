# OP6: a user whose name has a colon could not log in over HTTP

- **Found by:** an independent model tester.
- **How it showed:** The user got 401 with the right password.
- **Cause:** Credentials were split at the first colon.
- **Fix:** Each colon within the maximum length of a name is tried as the separator, from the left. Refusing such names would not help the existing users.
- **Test:** `HttpAuthenticatorTest`.
- **Cost:** One user lookup and one key derivation for each colon that is tried, at most 64.

**Retest** (independent model tester, sources, console and access). The case passed on a cluster.

**Retest** (independent model tester, sessions). Eight transactions of 50 tables committed. It found the remainder N503.
