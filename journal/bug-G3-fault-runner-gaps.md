# G3: faults that the fault runner lacks (open)

**Found by.** Independent model reviewer, by reading.

`bench faults` has gained catalog rollback, restore and a second owner. It still has one role a process, and no hung disk, DDL, user change,
Kafka corruption or retention. Its CI test of cuts is still skipped without user namespaces. Module and integration tests cover those faults
one at a time, without a recorded history.
