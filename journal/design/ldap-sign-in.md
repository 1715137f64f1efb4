# Directory users are stored accounts, and every login asks the directory

## Problem

The [platform study](../studies/platform/README.md) found that each analyst needed a second password, and that nothing ended the access of someone who left a team.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a directory user's roles are kept | In an ordinary account, which the first login creates and each login updates if its groups changed. Ownership, limits, the query log and every route's authorization are unchanged. | In the session: views and S3 keys are authorized without one. |
| Caching accepted passwords | None, so a removal or an outage of the directory applies to the next request | A cache of a minute would save a connection for each HTTP request, but admit users while the directory is down. |
| Open connections | The node repeats the bind each minute, once for each user and password, and ends them if it is refused | A service account would be one more secret on every node. One bind for each connection would lock an account after a change of its password. |
| Tokens and S3 keys | They expire after 1 hour instead of 12 | An encrypted password in the token would be stored by the browser. |
| Spellings of a name | Lower case, which must equal the name of the entry that the directory returns | Directories also ignore spaces and Unicode variants, so `alice ` would be a second account that keeps old roles. |
| The SQL handshake | SCRAM for local users, and a plain password for others, on TLS or loopback only | A plain password for all would hide which users are local, but weaken their logins. |
| Host name verification | The JDK's | The library's verifier accepts any certificate for a loopback address. |

The rejected options were not built.

conda-forge's `openldap` has no server, so the tests extract Debian's `slapd`. It needs the `libldap` of its own version.
