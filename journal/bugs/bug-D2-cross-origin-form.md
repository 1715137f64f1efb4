# D2: a page of another origin runs statements

**Found by.** An independent model tester, clients and connectors.

**How it showed.** A form posted over plain HTTP, in a browser with cached Basic credentials, dropped a table.

**Cause.** Only `Sec-Fetch-Site` was checked, which browsers send to HTTPS and loopback addresses alone.

**Fix.** Without that header, `Origin` or else `Referer` must name `Host`. The console's `X-Requested-With` also passes,
because another origin cannot send it. Responses have `Cross-Origin-Resource-Policy: same-origin`. Requiring a JSON
content type would have broken the documented `curl -d`.

**Test.** `QueryEndpointTest.comparesTheOriginWithTheHost`; `ConsoleTest.refusesAFormOfAnotherOriginOverPlainHttp`.

**Cost.** A program that sends a foreign `Origin` or `Referer` gets 403.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of D2.
