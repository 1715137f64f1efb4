# N164: machines that resolve their own name to 127.0.1.1 counted as one host

- **Found by:** an independent model tester, retest of the storage fixes. The fix of N141 caused it.
- **Symptom:** With Debian's default hosts file and the planner's machine 30 days ahead, a `retention` of 7 days deleted all 1,000 new rows.
- **Cause:** Each node registered the address to which it resolved its own name. That was 127.0.1.1 everywhere, so the cluster seemed to have one host,
  whose processes confirmed each other's clock.
- **Fix:** The node that samples clocks resolves all names itself, and nodes register no address. The addresses of its network interfaces count as its own host,
  and so does a loopback address unless it advertises another loopback address.
- **Rejected:** Not registering loopback addresses. Containers on different machines share other addresses too, and a name and the IP address of one Debian machine would count as two hosts.
- **Test:** `PeerClocksTest`: `separatesHostsThatResolveTheirOwnNamesToOneAddress`, `countsANameThatResolvesToLoopbackAsTheLocalHost`.
- **Cost:** A few cached name lookups a second. A host whose name does not resolve is not sampled, so during a DNS outage retention waits and commit times use the local clock.

**Retest** (independent model tester, operator tools). The original case with two processes on the machine that is 30 days ahead kept all 1,000 rows.

**Retest** (independent model tester, Kafka and ingest). With two machines that resolve their own names to 127.0.1.1 and three processes 30 days
ahead, a retention of 7 days kept all 1,000 rows.
