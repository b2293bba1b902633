# A child that rejoined its parent showed its old column

**How it showed.** A tester who had not written the code had one migration take a child from its parent, rename an inherited column, add another of that name, and put the child back. Views of the parent showed the old column for good.

**Cause.** A plan matches a child's columns with its parent's by name, once. The list of children was the same before and after, and a renaming plans no view again.

**Fix.** If one of a parent's columns now has another namesake in a child, its children count as changed from that position on. That plans its views again, and they show nothing from before.

**Test.** `PostgresEvidenceTest.aChildThatRejoinsItsParentIsReadByItsPresentColumns`, which failed before. The script passes.

**Cost.** None.
