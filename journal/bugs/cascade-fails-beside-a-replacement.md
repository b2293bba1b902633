# `CASCADE` failed beside a pending replacement

**How it showed.** `DROP TABLE ... CASCADE` got `2BP01` once, while another session's new definition of a view read the table. A tester who had not written the code saw it.

**Cause.** The cascade looked only at the views' present definitions, and the catalog refuses a drop that a requested one reads.

**Fix.** The cascade gives such a replacement up, with `55000`, and its view stays as it was. That holds for tables, views, columns and sources. One that is already switching
can't be given up, so the drop gets `40001`.

**Test.** `CascadeTest`, seen failing with the fix undone. It doesn't cover `DROP SOURCE`.

**Cost.** None.
