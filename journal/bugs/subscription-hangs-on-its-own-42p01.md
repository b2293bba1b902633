# A subscription hung on its own 42P01

Script: `hang/subscription-hangs-on-its-own-42p01`. Found by a model testing names. No release has it.

**How it showed.** A filter's `has_table_privilege` met a row that named no table, and the stream fell silent for good.

**Cause.** [Telling a swap from a drop](subscriber-of-a-swapped-name-is-told-that-it-was-dropped.md) took every `42P01` for a drop that the catalog had yet to hear of.

**Fix.** Only the mirror's own errors count. They are told by their text, since an owner of 0.4.0 may send them.

**Test.** `RenamingSimulationTest.aFilterThatMissesATableIsNotTakenForADrop`.
