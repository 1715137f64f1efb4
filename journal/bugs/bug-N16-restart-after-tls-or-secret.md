# N16: `cluster restart` failed after a change of TLS or `cluster.secret`

**Found by** an independent model tester, operator tools.

**Symptom.** The command failed after 180 s with one catalog member cut off. Tools could not reach the nodes that still served.

**Cause.** As in E19, the nodes restarted singly although they could not connect. Tools used the saved settings at once.

**Fix.** `RestartPlan` restarts all nodes together. Until then, tools use the secret and TLS files of the running nodes.

**Test.** `ClusterStartTest.restartAppliesACredentialOnWhichTheNodesMustAgree`.

**Cost.** Such a restart interrupts queries and ingest.

**Retest** (independent model tester, operator tools). Restarts after turning on TLS, new certificate paths, and a new secret and admin password
worked, but a self-signed certificate renewed under the same file names still fails after 180 s (N58).
