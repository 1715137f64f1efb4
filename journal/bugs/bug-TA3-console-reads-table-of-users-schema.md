# TA3: the console read another table than the chosen one

**How it showed.** The user `fay` had saved a sample as `fay.clicks`. A funnel on `clicks`, also from a colleague's link, then counted 10 users instead of 301. The preview showed the sample too.

**Cause.** `sql_name` in `/v1/tables` omitted the schema `public`, and the default `search_path` starts with the user's own schema.

**Fix.** `sql_name` always has the schema.

**Test.** `FunnelBuilderTest`.
