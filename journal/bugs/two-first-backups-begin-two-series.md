# Two first backups began two series

Script: `promise/two-first-backups-make-a-prefix-unrestorable`. A model testing the operator's tools found it.

**How it showed.** A cluster's first two backups began together, and were filed as two clusters'. A restore from their prefix was refused.

**Cause.** Each read that the catalog had no series, and set its own.

**Fix.** The controller keeps the first, and commands read back what it has. That also lets only one of two restores into one cluster begin.

**Test.** `CatalogDeskTest.theFirstSeriesOfBackupsStays`.
