# A copied release logged JVM errors, and its pages had broken links

Found in the review of `1a5ff21`. Both still showed.

**How it showed.** After `cp -r` of an unpacked release, every node logged "shared class paths mismatch", and started without shared classes for good. 73 links of its pages led nowhere.

**Cause.** The JVM ties its archive of classes to the jars' times, and the launcher chose one by the JDK alone. The pages link to the journal, the bugs' scripts and the checker, which were left out.

**Fix.** The archive's name covers the jars' times, so a copy makes its own. The release holds what its pages link to.

**Test.** `ReleaseTest`. **Cost.** A slightly bigger release.
