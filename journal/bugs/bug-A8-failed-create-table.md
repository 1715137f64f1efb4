# A8: a failed CREATE TABLE leaves the table

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** The statement failed on its topic, and the table existed.

**Cause.** The catalog commit came before the topic's creation.

**Fix.** The topic is created or checked first.

**Test.** `SourceTopicTest.leavesNoTableWhenItsTopicCannotBeCreated`.

**Cost.** A statement that then fails in the catalog leaves an empty topic, which its repetition uses.

**Retest.** A new independent model tester (clients) found N31.
