# M6: a request for an unknown HTTP path returned 200

**How it showed.** `POST /v1/tables/app/nothing` returned the list of tables, so a log shipper took its records for stored. So did `POST /`, `DELETE /v1/tables` and `GET /healthy`.

**Cause.** The JDK's server selects a handler by a prefix of the path, for any method, and most handlers checked neither.

**Fix.** `HttpListener` checks both: 404, or 405 with `Allow`. A handler gets GET and HEAD unless it is added for POST or for a subtree.

**Test.** `HttpListenerTest.succeedsOnlyForThePathAndTheMethodsOfAHandler`.

**Cost.** A probe that relied on a prefix, such as `/healthz`, now fails.
