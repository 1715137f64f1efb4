# N460: concurrent write tokens refused each other, and fitted any statement

- **Found by:** an independent model tester, in the fix of [LS9](bug-LS9-console-repeats-a-write.md).
- **How it showed:** With 30 clients, 1 of 300 first uses of a token got `58030`. With 200 outstanding tokens it was 24. A used token with other parameters ran nothing and returned the first statement's `INSERT 0 1`.
- **Cause:** A token named one of 1,000 properties and its value, so the use of any other token for that property invalidated it. The saved response was found by user and token alone.
- **Fix:** Each of 128 properties lists its last 32 used ids, and a token names the newest one at its issue. While that id is listed, the list is complete since the issue. A token also has a digest of its SQL, parameters and `snapshot_id`, which is checked first. A property of the earlier format is a list of one id.
- **Test:** `WriteTokensTest.runsEachOfManyOutstandingTokensOnce`, `acceptsATokenForASlotOfTheEarlierFormat`, `QueryEndpointTest.refusesAWriteTokenOfAnotherStatement`.
- **Cost:** Up to 150 KB in the catalog instead of 50 KB. Bounded state needs an expiry: an unused token gets `58030` after about 4,000 other tokens were used. After 1,000, the chance is about 1 in 10 billion.

**Retest** (independent model tester, sessions). 400 tokens, each sent three times over two nodes, gave 400 rows, also across a kill of all nodes. A restore was not tried.
