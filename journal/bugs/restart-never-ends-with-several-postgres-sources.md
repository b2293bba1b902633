# A restart never ended with several PostgreSQL sources

A model testing the operator's tools found it. 0.4.0 has it too.

**How it showed.** In a healthy cluster, `restart` kept saying "Waiting for stand-ins for capture-1, capture-2".

**Cause.** A leader went only when none of its group was left. A capture node leads if it leads any source, so two waited for each other.

**Fix.** A leader waits only for its group's followers. Leaders still go one at a time.

**Test.** `RestartOrderTest.captureNodesThatEachLeadASourceGoOneByOne`, and the script of this name.
