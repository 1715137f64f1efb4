# KB2: a role that REVOKE took from an LDAP user returned without a message

- **Found by:** a model tester, with psycopg and OpenLDAP.
- **How it showed:** `REVOKE analysts FROM alice` succeeded, and the next login or recheck restored the role from her group.
- **Fix:** The statement sends a notice, and the manual states the rule. A refusal was rejected: only `REVOKE` ends the role for the views of a user who no longer signs in.
- **Test:** `LdapLoginTest.reportsThatAGroupRestoresARevokedRole`.
