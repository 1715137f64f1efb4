# KB1: the recheck of an LDAP login created a dropped user again

- **Found by:** a model tester, from one failure of the test below.
- **How it showed:** After `DROP USER`, the user was listed again without a new login. The new account had the roles of its groups and none of the old grants.
- **Cause:** The recheck looked for the account, asked the directory, and then ran the code of a first login. `DROP USER` could commit while the directory answered.
- **Fix:** A recheck never creates an account.
- **Test:** `LdapLoginTest.droppedUserStaysDroppedUntilItsNextLogin`, which now pauses the directory during the `DROP USER`.
