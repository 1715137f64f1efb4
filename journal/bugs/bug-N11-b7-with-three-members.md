# N11: B7 is not fixed with three members (open)

**Found by.** Independent model tester, operator tools, on 451359f.

**How it showed.** As B7.

**Cause.** See [B7](bug-B7-reboot-with-three-members.md).

**Fix.** None is safe.

**Test.** That of B7.

**Cost.** None.
